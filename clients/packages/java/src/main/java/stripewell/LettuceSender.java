package stripewell;

import io.lettuce.core.RedisChannelHandler;
import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.internal.ExceptionFactory;
import io.lettuce.core.output.StringListOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.CompleteableCommand;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.resource.ClientResources;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sends the commands of one connection, and sends them again, in their first order, until each has ended. */
final class LettuceSender {
  /** A first try goes on the application's connection. A later one goes to the writer, which may be null for now. */
  record Routes(Issuer issuer, Supplier<RedisChannelWriter> laterWriter, Runnable refresh) {}

  /** These set up a connection. Lettuce sends some of them by itself, and keeps track of the others. */
  private static final Set<String> FOR_LIBRARY =
      Set.of("HELLO", "AUTH", "CLIENT", "SELECT", "INFO", "CLUSTER", "READONLY", "READWRITE", "QUIT");

  private final RedisChannelHandler<?, ?> connection;
  private final Routes routes;
  private final List<LettuceRequest> watches = new ArrayList<>();

  /** The commands since a MULTI whose EXEC has yet to come. They are held, so that no break can tear them apart. */
  private volatile List<RedisCommand<?, ?, ?>> open;

  /** The requests that wait for another try, and those behind them on the same keys, by their sequence. */
  private final TreeMap<Long, LettuceRequest> backlog = new TreeMap<>();

  private final Set<String> backlogTags = new HashSet<>();

  private final LettuceOrder order = new LettuceOrder();

  private boolean isAnyOutOfTurn;
  private boolean isBarrierHeld;
  private long sequence;
  private boolean isAwaitingClock;
  private boolean isWakeUpSet;
  private long wakeUpAt;

  LettuceSender(RedisChannelHandler<?, ?> connection, Routes routes) {
    this.connection = connection;
    this.routes = routes;
  }

  boolean isForLibrary(RedisCommand<?, ?, ?> command) {
    return open == null && FOR_LIBRARY.contains(command.getType().toString());
  }

  synchronized <K, V, T> RedisCommand<K, V, T> take(RedisCommand<K, V, T> command) {
    var name = command.getType().toString();
    if (open != null && name.equals("EXEC")) {
      open.add(command);
      submit(requestOf(open, watches));
      open = null;
      watches.clear();
    } else if (open != null && name.equals("DISCARD")) {
      open = null;
      answerOk(command);
      take(new Command<>(CommandType.UNWATCH, new LettuceReply()));
    } else if (open != null && (name.equals("MULTI") || name.equals("WATCH"))) {
      command.completeExceptionally(new RedisCommandExecutionException("ERR " + name + " inside MULTI is not allowed"));
    } else if (open != null) {
      open.add(command);
      // This stands for QUEUED. Lettuce completes the command again with the reply to EXEC.
      command.complete();
    } else if (name.equals("MULTI")) {
      open = new ArrayList<>(List.of(command));
      answerOk(command);
    } else {
      var request = requestOf(List.of(command), null);
      if (name.equals("WATCH")) {
        watches.add(request);
      } else if (name.equals("UNWATCH") && !watches.isEmpty()) {
        request.keyed = watches.get(0).keyed;
        watches.clear();
      }
      submit(request);
    }
    return command;
  }

  /** The watches are null unless the commands are a transaction. */
  private LettuceRequest requestOf(List<RedisCommand<?, ?, ?>> commands, List<LettuceRequest> watches) {
    var request = new LettuceRequest();
    request.commands = commands;
    request.words = commands.stream().map(LettuceSender::wordsOf).toList();
    request.sequence = sequence++;
    request.keyed = watches == null || watches.isEmpty() ? request.last() : watches.get(0).keyed;
    if (watches == null) {
      request.call = new Call(request.words.get(0));
      return request;
    }
    request.call = new Call(request.words, watches.stream().map(watch -> watch.call).toList());
    for (var index = commands.size() - 1; index >= 0; index--) {
      if (request.words.get(index).tag() != null) {
        request.keyed = commands.get(index);
      }
    }
    return request;
  }

  private static Words wordsOf(RedisCommand<?, ?, ?> command) {
    var encoded = Unpooled.buffer();
    command.encode(encoded);
    var words = new ArrayList<byte[]>();
    for (var count = readLength(encoded); count > 0; count--) {
      var word = new byte[readLength(encoded)];
      encoded.readBytes(word).skipBytes(2);
      words.add(word);
    }
    return new Words(words);
  }

  private static int readLength(ByteBuf encoded) {
    var digits = encoded.skipBytes(1).readCharSequence(encoded.bytesBefore((byte) '\r'), StandardCharsets.US_ASCII);
    encoded.skipBytes(2);
    return Integer.parseInt(digits.toString());
  }

  private void submit(LettuceRequest request) {
    if (!isAwaitingClock && routes.issuer.wantsClock()) {
      readClock();
    }
    // An application that stops waiting may write again at once, and that write needs the fence.
    if (request.last() instanceof CompleteableCommand<?> awaited) {
      awaited.onComplete((value, error) -> routes.issuer.abandon(request.call));
    }
    request.caller = Thread.currentThread();
    order.begin(request);
    if (mustWait(request)) {
      hold(request);
    } else {
      tryOnce(request);
    }
  }

  private boolean mustWait(LettuceRequest request) {
    if (!order.maySend(request)) {
      isAnyOutOfTurn = true;
      return true;
    }
    // A message must not overtake the write that it tells of.
    var isBehind = request.call.tag == null ? isAnyOutOfTurn : backlogTags.contains(request.call.tag);
    return isBehind || isBarrierHeld || (isAwaitingClock && request.attempt == null);
  }

  private void end(LettuceRequest request) {
    routes.issuer.end(request.call);
    order.end(request);
    if (request.isAwaited) {
      resources().eventExecutorGroup().execute(this::sendBacklog);
    }
  }

  /** Only a client's first reading holds other requests up. */
  private void readClock() {
    isAwaitingClock = !routes.issuer.hasTriedClock();
    var time = new AsyncCommand<>(new Command<>(CommandType.TIME, new StringListOutput<>(StringCodec.UTF8)));
    time.whenCompleteAsync(this::noteClock, resources().eventExecutorGroup());
    tryOnce(requestOf(List.of(time), null));
  }

  private synchronized void noteClock(List<String> parts, Throwable error) {
    if (error == null) {
      routes.issuer.noteClock(Long.parseLong(parts.get(0)), Long.parseLong(parts.get(1)));
    } else {
      routes.issuer.noteClockFailure();
    }
    isAwaitingClock = false;
    sendBacklog();
  }

  private void hold(LettuceRequest request) {
    backlog.put(request.sequence, request);
    isBarrierHeld |= request.call.isBarrier;
    if (request.call.tag != null) {
      backlogTags.add(request.call.tag);
    }
  }

  private synchronized void sendBacklog() {
    var requests = List.copyOf(backlog.values());
    backlog.clear();
    backlogTags.clear();
    isAnyOutOfTurn = false;
    isBarrierHeld = false;
    isWakeUpSet = false;
    for (var request : requests) {
      if (request.last().isDone()) {
        end(request);
      } else if (mustWait(request)) {
        hold(request);
      } else if (request.isOvertaken()) {
        request.call.state = Call.State.OVERTAKEN;
        resources().eventExecutorGroup().execute(() -> finish(request, null));
      } else {
        tryOnce(request);
        // The application may have flushed while the request was held.
        connection.flushCommands();
      }
    }
  }

  private void tryOnce(LettuceRequest request) {
    var isLater = request.attempt != null && request.call.tag != null;
    routes.issuer.prepare(request.call);
    var attempt = new LettuceTry(request, order);
    request.attempt = attempt;
    attempt.whenComplete((done, error) -> onEnd(request, attempt, error));
    try {
      var writer = isLater ? routes.laterWriter.get() : connection.getChannelWriter();
      if (writer == null) {
        throw new RedisConnectionException("there is no connection to the cluster yet");
      }
      attempt.watchWith(resources().timer());
      writer.write(attempt);
    } catch (RuntimeException failure) {
      attempt.completeExceptionally(failure);
    }
  }

  /** Lettuce may hold its own locks here, so anything but a plain answer moves to another thread. */
  private void onEnd(LettuceRequest request, LettuceTry attempt, Throwable error) {
    if (error == null) {
      request.call.replied(null);
      finish(request, attempt.reply());
      return;
    }
    if (error instanceof LettuceTry.OutOfTurn) {
      request.goesAlone = true;
      resources().eventExecutorGroup().execute(() -> holdFor(request, 0));
      return;
    }
    var text = attempt.reply().getError();
    if (text != null) {
      request.call.replied(ExceptionFactory.createExecutionException(text));
    } else {
      var isPassing = !connection.isClosed() && !(error instanceof RedisCommandTimeoutException);
      request.call.failed(error, attempt.isOnWire(), isPassing);
    }
    if (text != null && !request.call.isPending() || connection.isClosed()) {
      finish(request, null);
    } else {
      resources().eventExecutorGroup().execute(() -> afterFailure(request));
    }
  }

  private void afterFailure(LettuceRequest request) {
    var pause = request.call.nextPause();
    if (pause < 0) {
      finish(request, null);
      return;
    }
    if (request.last().getType() == CommandType.WATCH) {
      // A WATCH that was sent again could land after a read that it should guard. So it counts as made and then lost:
      // the EXEC names it, is discarded, and the application begins again.
      end(request);
      answerOk(request.last());
    } else {
      holdFor(request, pause);
    }
    routes.refresh.run();
  }

  private synchronized void holdFor(LettuceRequest request, long pause) {
    hold(request);
    var dueAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pause);
    if (!isWakeUpSet || dueAt - wakeUpAt < 0) {
      isWakeUpSet = true;
      wakeUpAt = dueAt;
      resources().eventExecutorGroup().schedule(this::sendBacklog, pause, TimeUnit.MILLISECONDS);
    }
  }

  private void finish(LettuceRequest request, LettuceReply reply) {
    end(request);
    var failure = request.call.failure(RedisCommandExecutionException::new);
    if (failure == null) {
      try {
        reply.replayInto(request.last().getOutput());
        request.last().complete();
        return;
      } catch (RuntimeException unexpectedReply) {
        failure = unexpectedReply;
      }
    }
    for (var command : request.commands) {
      if (!command.isDone()) {
        command.completeExceptionally(failure);
      }
    }
  }

  private static void answerOk(RedisCommand<?, ?, ?> command) {
    command.getOutput().setSingle(ByteBuffer.wrap(Words.bytesOf("OK")));
    command.complete();
  }

  private ClientResources resources() {
    return connection.getResources();
  }
}

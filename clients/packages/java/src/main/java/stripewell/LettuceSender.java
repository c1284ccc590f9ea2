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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sends the commands of one connection, and sends them again, in their first order, until each has ended. */
final class LettuceSender {
  /** A first try goes on the application's connection. A later one goes to the writer, which may be null for now. */
  record Routes(Issuer issuer, Supplier<RedisChannelWriter> laterWriter, Runnable refresh, boolean isGateway) {
    static Routes toGateway(Issuer issuer, RedisChannelWriter writer) {
      return new Routes(issuer, () -> writer, () -> {}, true);
    }
  }

  /** These set up a connection. Lettuce sends some of them by itself, and keeps track of the others. */
  private static final Set<String> FOR_LIBRARY =
      Set.of("HELLO", "AUTH", "CLIENT", "SELECT", "INFO", "CLUSTER", "READONLY", "READWRITE", "QUIT");

  private final RedisChannelHandler<?, ?> connection;
  private final Routes routes;
  private final List<LettuceRequest> watches = new ArrayList<>();

  /** The commands since a MULTI whose EXEC has yet to come. They are held, so that no break can tear them apart. */
  private volatile List<RedisCommand<?, ?, ?>> open;

  private final LettuceOrder order;
  private long sequence;

  /** The requests that wait for the client's first reading of the clock, or null if that is not under way. */
  private List<LettuceRequest> awaitingClock;

  LettuceSender(RedisChannelHandler<?, ?> connection, Routes routes) {
    this.connection = connection;
    this.routes = routes;
    order = new LettuceOrder(routes.isGateway);
  }

  boolean isForLibrary(RedisCommand<?, ?, ?> command) {
    var name = command.getType().toString();
    return open == null && (FOR_LIBRARY.contains(name) || name.endsWith("SUBSCRIBE"));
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
    request.words = new ArrayList<>(commands.size());
    commands.forEach(command -> request.words.add(wordsOf(command)));
    request.sequence = sequence++;
    request.keyed = watches == null || watches.isEmpty() ? request.last() : watches.get(0).keyed;
    if (watches == null) {
      request.call = new Call(request.words.get(0));
      return request;
    }
    request.call = new Call(request.words, watches.stream().map(watch -> watch.call).toList());
    for (var index = commands.size() - 1; index >= 0; index--) {
      if (!request.words.get(index).keys().isEmpty()) {
        request.keyed = commands.get(index);
      }
    }
    return request;
  }

  static Words wordsOf(RedisCommand<?, ?, ?> command) {
    var encoded = Unpooled.buffer(64);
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
    var length = 0;
    for (var digit = encoded.skipBytes(1).readByte(); digit != '\r'; digit = encoded.readByte()) {
      length = 10 * length + (digit - '0');
    }
    encoded.skipBytes(1);
    return length;
  }

  private void submit(LettuceRequest request) {
    if (awaitingClock == null && routes.issuer.wantsClock()) {
      readClock();
    }
    request.caller = Thread.currentThread();
    order.begin(request);
    if (awaitingClock != null) {
      awaitingClock.add(request);
      request.delays++;
    }
    if (request.last() instanceof CompleteableCommand<?> awaited) {
      awaited.onComplete((value, error) -> abandonIfOpen(request));
    }
    advance(List.of(request));
  }

  /** An application that stops waiting may write again at once, and that write must shut this one out. */
  private void abandonIfOpen(LettuceRequest request) {
    if (!request.call.isPending()) {
      return;
    }
    routes.issuer.abandon(request.call);
    var attempt = request.attempt;
    if (attempt != null && request.call.mayBlock) {
      attempt.completeExceptionally(new RedisCommandTimeoutException("the caller has stopped waiting"));
    }
    wake(List.of(request));
  }

  private void readClock() {
    awaitingClock = routes.issuer.hasTriedClock() ? null : new ArrayList<>();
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
    var held = awaitingClock == null ? List.<LettuceRequest>of() : awaitingClock;
    awaitingClock = null;
    endDelayOf(held);
  }

  /** Sends those of these requests that are due, and those that this makes due. Tells whether it has sent any. */
  private boolean advance(List<LettuceRequest> requests) {
    var hasSent = false;
    for (var offered = new ArrayDeque<>(requests); !offered.isEmpty(); ) {
      var next = offered.remove();
      for (var request : next.delays > 0 ? List.<LettuceRequest>of() : order.dueFor(next)) {
        if (request.last().isDone() || !request.call.isPending()) {
          offered.addAll(end(request));
          resources().eventExecutorGroup().execute(() -> report(request, null));
          continue;
        }
        var left = routes.issuer.leftBefore(request.call);
        left.forEach(it -> sendStandIn(it, request));
        offered.addAll(left.isEmpty() ? tryOnce(request) : List.of());
        hasSent = true;
      }
    }
    return hasSent;
  }

  private synchronized void resume(List<LettuceRequest> requests) {
    // The application may have flushed while the requests were held.
    if (advance(requests)) {
      connection.flushCommands();
    }
  }

  /** Lettuce may hold its own locks when it calls, so this sender's is taken on another thread. */
  private void wake(List<LettuceRequest> requests) {
    if (!requests.isEmpty()) {
      resources().eventExecutorGroup().execute(() -> resume(requests));
    }
  }

  private synchronized void endDelayOf(List<LettuceRequest> requests) {
    requests.forEach(request -> request.delays--);
    resume(requests);
  }

  private void sendStandIn(Issuer.Left left, LettuceRequest follower) {
    var command = new AsyncCommand<>(new Command<>(CommandType.EVAL, new LettuceReply()));
    var standIn = new LettuceRequest();
    standIn.commands = List.of(command);
    standIn.words = List.of(Call.standInAt(left.key()));
    standIn.call = new Call(left);
    standIn.keyed = follower.keyed;
    follower.delays++;
    command.whenCompleteAsync(
        (reply, error) -> {
          if (standIn.call.state != Call.State.ANSWERED) {
            follower.call.state = Call.State.GIVEN_UP;
          }
          endDelayOf(List.of(follower));
        },
        resources().eventExecutorGroup());
    tryOnce(standIn);
  }

  /** Returns the requests that were waiting for this one to be sent. */
  private List<LettuceRequest> tryOnce(LettuceRequest request) {
    var isLater = request.attempt != null && request.call.hasTicket;
    routes.issuer.prepare(request.call);
    var attempt = new LettuceTry(request, order, this::wake);
    request.attempt = attempt;
    var waiters = order.sent(request);
    attempt.whenComplete((done, error) -> onEnd(request, attempt, error));
    try {
      var writer = isLater ? routes.laterWriter.get() : connection.getChannelWriter();
      if (writer == null) {
        throw new RedisConnectionException("there is no connection to the cluster yet");
      }
      attempt.failUnlessWrittenInTime(resources().timer());
      writer.write(attempt);
    } catch (RuntimeException failure) {
      attempt.completeExceptionally(failure);
    }
    return waiters;
  }

  /** Lettuce may hold its own locks here, so anything but an answer moves to another thread. */
  private void onEnd(LettuceRequest request, LettuceTry attempt, Throwable error) {
    if (error == null) {
      request.call.replied(null);
      finish(request, attempt.reply());
      return;
    }
    order.failed(request);
    if (error instanceof LettuceTry.OutOfTurn) {
      request.goesAlone = true;
      resources().eventExecutorGroup().execute(() -> tryAgainIn(0, request));
      return;
    }
    var text = attempt.reply().getError();
    if (text != null) {
      request.call.replied(ExceptionFactory.createExecutionException(text));
    } else {
      var isLasting = error instanceof RedisCommandTimeoutException || error instanceof LettuceTry.OtherUser;
      request.call.failed(error, attempt.isOnWire(), !connection.isClosed() && !isLasting);
      attempt.freeItsConnection();
    }
    if ((text != null && !request.call.isPending()) || connection.isClosed()) {
      finish(request, null);
    } else {
      resources().eventExecutorGroup().execute(() -> afterFailure(request));
    }
  }

  private void afterFailure(LettuceRequest request) {
    var pause = request.call.nextPause(request.attempt.beganAt, request.attempt.isBehindPop);
    if (pause < 0) {
      finish(request, null);
    } else if (request.last().getType() == CommandType.WATCH) {
      // A WATCH that was sent again could land after a read that it should guard. So it counts as made and then lost:
      // the EXEC names it, is discarded, and the application begins again.
      wake(end(request));
      answerOk(request.last());
    } else {
      tryAgainIn(pause, request);
    }
    routes.refresh.run();
  }

  private synchronized void tryAgainIn(long millis, LettuceRequest request) {
    request.delays++;
    resources().eventExecutorGroup().schedule(() -> endDelayOf(List.of(request)), millis, TimeUnit.MILLISECONDS);
    resume(order.cameBack(request));
  }

  /** Returns the requests that were waiting for this one. */
  private List<LettuceRequest> end(LettuceRequest request) {
    routes.issuer.end(request.call);
    return order.end(request);
  }

  private void finish(LettuceRequest request, LettuceReply reply) {
    wake(end(request));
    report(request, reply);
  }

  private static void report(LettuceRequest request, LettuceReply reply) {
    var failure = request.call.failure(ExceptionFactory::createExecutionException);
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

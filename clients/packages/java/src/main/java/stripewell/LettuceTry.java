package stripewell;

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.ProtocolKeyword;
import io.netty.buffer.ByteBuf;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One try of a command or of a whole transaction. Lettuce routes it as one command, and LettuceWire puts the start of
 * a transaction before it, so that nothing can tear the transaction or come between its commands.
 */
final class LettuceTry extends AsyncCommand<byte[], byte[], Void> {
  /** A command such as KEYS may be slow, and has no second try. */
  private static final long ONLY_TRY_TIMEOUT_MILLIS = 10_000;

  /** Ends a try that was not written, since it would have left its place among its thread's requests. */
  static final class OutOfTurn extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Ends a try that was not written, since its user would not find the receipt of the try before it. */
  static final class OtherUser extends RuntimeException {
    private static final long serialVersionUID = 1;

    OtherUser() {
      super("the client's user has changed");
    }
  }

  /** A command that is already in words. */
  static final class Part extends Command<byte[], byte[], Void> {
    private final List<byte[]> words;

    @SuppressWarnings("unchecked") // Lettuce reads only the first key, which is already encoded.
    Part(ProtocolKeyword type, CommandArgs<?, ?> route, List<byte[]> words, LettuceReply reply) {
      super(type, reply, (CommandArgs<byte[], byte[]>) route);
      this.words = words;
    }

    @Override
    public void encode(ByteBuf buffer) {
      buffer.writeBytes(Words.bytesOf("*" + words.size() + "\r\n"));
      for (var word : words) {
        buffer.writeBytes(Words.bytesOf("$" + word.length + "\r\n")).writeBytes(word).writeByte('\r').writeByte('\n');
      }
    }
  }

  private static final class Reply extends LettuceReply {
    volatile List<Part> start = List.of();
    volatile boolean isOnWire;

    /** A transaction that was discarded has the reason in the reply to one of its commands. */
    @Override
    public String getError() {
      if (error == null || !error.startsWith("EXECABORT")) {
        return error;
      }
      return start.stream().map(Part::getError).filter(it -> it != null).findFirst().orElse(error);
    }

    /** Lettuce clears the error of a command that it redirects. Any text is its own, and not a server's reply. */
    @Override
    public void setError(String text) {
      if (text == null) {
        clear();
        isOnWire = false;
      }
    }
  }

  final long beganAt = System.nanoTime();

  /** How long its connection may be silent while this is the oldest try there. */
  final double allowanceMillis;

  /** Whether it follows a call that blocks on its connection, and so waits as long as that. */
  volatile boolean isBehindPop;

  private final LettuceRequest request;
  private final LettuceOrder order;
  private final Consumer<List<LettuceRequest>> wake;
  private final Reply reply;
  private final List<Words> start;
  private volatile LettuceWire wire;
  private volatile Timeout timeout;

  LettuceTry(LettuceRequest request, LettuceOrder order, Consumer<List<LettuceRequest>> wake) {
    super(lastPartOf(request));
    this.request = request;
    this.order = order;
    this.wake = wake;
    reply = (Reply) getOutput();
    var call = request.call;
    // The stand-in takes the place of a whole transaction.
    start = call.isSettling ? List.of() : request.words.subList(0, request.words.size() - 1);
    var usual = call.tryBlocksForMillis() + Call.TRY_TIMEOUT.toMillis();
    allowanceMillis = call.phase == Call.Phase.KEYLESS_COMMAND ? ONLY_TRY_TIMEOUT_MILLIS : usual;
  }

  private static Part lastPartOf(LettuceRequest request) {
    var words = request.call.wrap(request.words.get(request.words.size() - 1));
    return new Part(request.last().getType(), request.keyed.getArgs(), words, new Reply());
  }

  LettuceReply reply() {
    return reply;
  }

  boolean mayBlock() {
    return request.call.mayBlock;
  }

  /** Whether this is a pop that waits in good order, and to send it again would end the only try of one of those. */
  boolean mustLastFor(Collection<LettuceTry> later) {
    return request.call.waitsForEver() && later.stream().anyMatch(it -> it.request.call.hasOneTry());
  }

  boolean isOnWire() {
    return reply.isOnWire;
  }

  /** Whether its reply is still to come on this connection. */
  boolean awaits(LettuceWire connection) {
    return !isDone() && reply.isOnWire && wire == connection;
  }

  /** Returns the commands to write before this one, or null if this must not be written. */
  synchronized List<Part> claim(LettuceWire wire) {
    if (isDone() || reply.isOnWire) {
      return null;
    }
    var isRedirected = this.wire != null;
    if (!order.mayWrite(request, wire) || (isRedirected && !order.mayFollowRedirection(request))) {
      var refusal = "TRYAGAIN: nothing was changed, since its slot is moving";
      completeExceptionally(isRedirected ? new RedisCommandExecutionException(refusal) : new OutOfTurn());
      return null;
    }
    if (request.call.mayHaveRun && !request.call.isRead && !wire.user().equals(request.user)) {
      completeExceptionally(new OtherUser());
      return null;
    }
    request.user = wire.user();
    this.wire = wire;
    reply.isOnWire = true;
    wake.accept(order.written(request));
    if (!start.isEmpty()) {
      reply.start = start.stream().map(it -> new Part(CommandType.MULTI, null, it.all(), new LettuceReply())).toList();
    }
    return reply.start;
  }

  /** Its connection has closed. Each of the connection's tries hears this before any of them fails. */
  void noteClose() {
    if (isBehindPop && request.call.hasBlocked(beganAt, true)) {
      order.settleBeforeAnyPop(request);
    }
  }

  void noteSilence() {
    request.call.slowTries++;
  }

  /** A command that blocks would stay at its node after this try has ended, and hold up all that is sent behind it. */
  void freeItsConnection() {
    if (reply.isOnWire && request.call.mayBlock) {
      wire.reset();
    }
  }

  void failUnlessWrittenInTime(Timer timer) {
    timeout = timer.newTimeout(it -> failUnlessOnWire(timer), Call.TRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    whenComplete((done, error) -> timeout.cancel());
  }

  private synchronized void failUnlessOnWire(Timer timer) {
    if (!reply.isOnWire) {
      completeExceptionally(new RedisConnectionException("no connection was ready in time"));
    } else if (!isDone()) {
      // Lettuce may yet redirect it to a node that it cannot reach.
      timeout = timer.newTimeout(it -> failUnlessOnWire(timer), Call.TRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }
}

package stripewell;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One command or one transaction, with all its tries. It decides what to do after each. See docs/tickets.md. */
final class Call {
  /** How long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it. */
  static final Duration TRY_TIMEOUT = Duration.ofSeconds(2);

  /** How long a call is tried again after its first failure. Receipts last longer. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A node refuses a request within 3 s, so a try that has lasted this long was blocked in good order. */
  private static final Duration HAS_BLOCKED = Duration.ofSeconds(4);

  /** A pop with no timeout is sent again this often, since its node may be frozen or gone. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  // Each of these says that one try has not run, and nothing of an earlier try.
  private static final Pattern PASSING_REFUSAL =
      Pattern.compile("(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS)\\b");
  // The application has to act on these, unless a try may have run.
  private static final Pattern HANDED_ON_REFUSAL =
      Pattern.compile("(OVERLOADED|OOM|LOADING|BUSY|ERR max number of clients)\\b");
  private static final Pattern LASTING_REFUSAL =
      Pattern.compile("(NOAUTH|NOPERM|WRONGPASS|EXECABORT|ERR tickets need|ERR unknown command)\\b");
  private static final Pattern WRONG_NUMBER = Pattern.compile("(UNCERTAIN forgotten|ERR ticket ahead) ([0-9a-fA-F]+)");

  // A node puts this before a script's own error, if that begins as a refusal does.
  private static final String SCRIPT_ERROR = "SCRIPTERROR ";
  // A node of 0.4.0 does not. So a script is sent with a new number only after a node's very words.
  private static final Pattern WORDS_ON_NUMBER =
      Pattern.compile("this ticket is (behind its client's|too old to have)|take a ticket's number from TIME");

  private static final String NOT_RUN = "NOTRUN the script has not run";
  // This script settles a write when it is sent under that write's ticket. It gets the write's receipt, or leaves a
  // receipt of its own, after which the write cannot run.
  private static final String STAND_IN = "return redis.error_reply('" + NOT_RUN + "')";
  // A node of 0.4.0 that runs no scripts leaves the second of these as that receipt.
  private static final Pattern SHUT_OUT = Pattern.compile("NOTRUN |ERR scripts are turned off");

  enum State {
    NEEDS_TRY,
    NEEDS_NEW_NUMBER,
    ANSWERED,
    GIVEN_UP,
    OVERTAKEN
  }

  /** A barrier may use any key. Nothing passes one, so neighbours are sent together only if they are of one phase. */
  enum Phase {
    NO_BARRIER,
    /** A command such as FLUSHALL. */
    KEYLESS_COMMAND,
    KEYLESS_SCRIPT,
    KEYLESS_READING_SCRIPT
  }

  /** A call with no ticket is not sent again once it may have run. */
  final boolean hasTicket;

  /** One key of each tag. */
  final Map<String, byte[]> keys;

  final Phase phase;
  final boolean isRead;
  final boolean isFlush;
  final boolean mayPublish;
  final boolean mayBlock;
  private final double blocksForMillis;
  private final Words command;
  private final List<Call> watches;

  Issuer.Series series;
  long number;
  long fence;
  String ticket;
  volatile State state = State.NEEDS_TRY;
  volatile boolean mayHaveRun;

  /** Whether the stand-in is sent in its place. */
  volatile boolean isSettling;

  /** The given-up write that this call is only a stand-in for, or null. */
  Issuer.Left left;

  /** How many of its tries were cut off for taking too long. */
  volatile int slowTries;

  /** Whether a call with one try follows this try on its connection, and would end with it. Only Jedis sets this. */
  boolean mustLast;

  // What a node has said of a number that it would not take.
  long hint;
  boolean isAhead;

  private Throwable cause;
  // The NOSCRIPT that the stand-in is sent for, if that is why.
  private RuntimeException missingScript;
  private boolean isStandInRefused;
  private int round;
  private long deadline;

  Call(Words command) {
    this(command, List.of(command), List.of());
  }

  /** Makes the call of a transaction, from its MULTI to its EXEC. It must not run without these WATCHes. */
  Call(List<Words> whole, List<Call> watches) {
    this(whole.get(whole.size() - 1), whole.subList(1, whole.size() - 1), watches);
  }

  private Call(Words command, List<Words> parts, List<Call> watches) {
    this.command = command;
    this.watches = List.copyOf(watches);
    keys = new LinkedHashMap<>(2);
    var isBarrier = false;
    var hasPublisher = false;
    for (var part : parts) {
      var own = part.keys();
      keys.putAll(own);
      isBarrier |= own.isEmpty() && !part.isPassable();
      hasPublisher |= part.isScript() || part.name().endsWith("publish");
    }
    watches.forEach(watch -> keys.putAll(watch.keys));
    hasTicket = !keys.isEmpty() || parts.stream().anyMatch(Words::hasTicket);
    isRead = command.isRead();
    isFlush = isBarrier && parts.stream().anyMatch(part -> part.name().startsWith("flush"));
    mayPublish = !isRead && hasPublisher;
    blocksForMillis = command.blocksForMillis();
    mayBlock = blocksForMillis > 0;
    var script = isRead ? Phase.KEYLESS_READING_SCRIPT : Phase.KEYLESS_SCRIPT;
    phase = !isBarrier ? Phase.NO_BARRIER : hasTicket ? script : Phase.KEYLESS_COMMAND;
  }

  /** Makes the call that shuts a given-up write out. Its words are those of standInAt. */
  Call(Issuer.Left left) {
    this(standInAt(left.key()));
    this.left = left;
    ticket = left.ticket();
  }

  static Words standInAt(byte[] key) {
    return new Words(List.of(Words.bytesOf("EVAL"), Words.bytesOf(STAND_IN), Words.bytesOf("1"), key));
  }

  /** The first key, or null. */
  byte[] key() {
    return keys.isEmpty() ? null : keys.values().iterator().next();
  }

  /** The tags by which it keeps its place among its caller's requests. */
  Set<String> tags() {
    return phase == Phase.KEYLESS_COMMAND ? Set.of("") : keys.keySet();
  }

  /** Whether it writes keys of several tags, which a gateway may divide into shares. */
  boolean isDivided() {
    return keys.size() > 1 && !isRead;
  }

  /**
   * Whether this must wait for the end of an earlier call on its keys, and cannot just be sent behind it. A read has no
   * receipt, so its repeat would see a later write. A divided write cannot be settled.
   */
  boolean mustAwait(Call earlier) {
    return !isRead && (earlier.isRead || earlier.isDivided() || isDivided());
  }

  /**
   * Whether it passes no earlier call of any tag, since it may publish news of that call, or wait for its effects. Two
   * scripts of different tags have an order only if they go to one server.
   */
  boolean followsAll(boolean mayShareServer) {
    return !hasTicket || mayBlock || (mayPublish && mayShareServer);
  }

  boolean needsSettling() {
    return isPending() && mayHaveRun && maySettle();
  }

  boolean maySettle() {
    return keys.size() == 1 && !isRead && phase == Phase.NO_BARRIER && !isStandInRefused;
  }

  /** How long the server may hold a try back. Only XREAD waits for ever, since a repeat could miss entries. */
  double tryBlocksForMillis() {
    if (isSettling || !mayBlock) {
      return TRY_TIMEOUT.toMillis() * (slowness() - 1);
    }
    return waitsForEver() && !isRead && !mustLast ? LONGEST_WAIT.toMillis() : blocksForMillis;
  }

  boolean waitsForEver() {
    return Double.isInfinite(blocksForMillis) && !isSettling;
  }

  /** Whether it has no second try, and is more than a probe. */
  boolean hasOneTry() {
    return !hasTicket && (mayPublish || phase == Phase.KEYLESS_COMMAND);
  }

  /** A slow request gets longer in each try. */
  int slowness() {
    return 1 << Math.min(slowTries, 3);
  }

  /** Returns the words of the next try. */
  List<byte[]> wrap(Words words) {
    if (!hasTicket) {
      return words.all();
    }
    var whole = new StringBuilder(ticket);
    if (!isSettling) {
      watches.forEach(watch -> whole.append('.').append(Long.toHexString(watch.number)));
    }
    var wire = new ArrayList<byte[]>(words.all().size() + 2);
    wire.add(Words.bytesOf("ONCE"));
    wire.add(Words.bytesOf(whole.toString()));
    wire.addAll((isSettling ? standInAt(key()) : words).all());
    return wire;
  }

  /** Records a try with no reply. One that is passing is worth another try. */
  void failed(Throwable cause, boolean wasSent, boolean isPassing) {
    this.cause = cause;
    mayHaveRun |= wasSent;
    tryAgainIf(isPassing);
  }

  /** Records a server's reply, which is null unless it is an error. */
  void replied(RuntimeException error) {
    cause = error;
    if (error == null) {
      settle(State.ANSWERED);
      return;
    }
    var text = error.getMessage();
    var wrongNumber = WRONG_NUMBER.matcher(text);
    var isWrongNumber = wrongNumber.lookingAt();
    var isSuperseded = text.startsWith("SUPERSEDED");
    var isShutOut = SHUT_OUT.matcher(text).lookingAt();
    var isOwn = command.isScript() && (isWrongNumber || isSuperseded) && !WORDS_ON_NUMBER.matcher(text).find();
    if (text.startsWith("UNCERTAIN") && !isWrongNumber) {
      failed(error, true, true);
    } else if (PASSING_REFUSAL.matcher(text).lookingAt()) {
      tryAgainIf(true);
    } else if (HANDED_ON_REFUSAL.matcher(text).lookingAt()) {
      tryAgainIf(mayHaveRun);
    } else if (left != null || isOwn) {
      settle(State.ANSWERED);
    } else if (isWrongNumber) {
      hint = Long.parseUnsignedLong(wrongNumber.group(2), 16);
      isAhead = wrongNumber.group(1).equals("ERR ticket ahead");
      state = mayHaveRun ? State.GIVEN_UP : State.NEEDS_NEW_NUMBER;
    } else if (isShutOut && missingScript != null) {
      cause = missingScript;
      settle(State.GIVEN_UP);
    } else if (isSuperseded || (isShutOut && mayHaveRun)) {
      // The number is shut out, by a fence or by the stand-in. A try that had run would have left its receipt.
      hint = 0;
      isAhead = false;
      settle(State.NEEDS_NEW_NUMBER);
    } else if (LASTING_REFUSAL.matcher(text).lookingAt()) {
      // If the user may run no scripts, the write itself is sent again.
      tryAgainIf(isSettling && missingScript == null);
      isStandInRefused = true;
      isSettling = false;
    } else if (text.startsWith("NOSCRIPT") && command.name().startsWith("evalsha") && mayHaveRun) {
      missingScript = error;
      isSettling = true;
      tryAgainIf(maySettle());
    } else {
      settle(State.ANSWERED);
    }
  }

  boolean isPending() {
    return state == State.NEEDS_TRY || state == State.NEEDS_NEW_NUMBER;
  }

  /** Whether a try has waited in good order. One that was behind a pop has had to wait as long as that. */
  boolean hasBlocked(long tryBeganAt, boolean wasBehindPop) {
    var tookMillis = (System.nanoTime() - tryBeganAt) / 1e6;
    return HAS_BLOCKED.toMillis() < tookMillis && (wasBehindPop || tookMillis < blocksForMillis);
  }

  /** Returns the pause before the next try, in milliseconds, or -1 if there is to be none. */
  long nextPause(long tryBeganAt, boolean wasBehindPop) {
    var now = System.nanoTime();
    // A wait in good order is no failure, so the time begins anew.
    if (hasBlocked(tryBeganAt, wasBehindPop)) {
      round = 0;
    }
    if (round == 0) {
      deadline = now + PATIENCE.toNanos();
    }
    if (!isPending() || now - deadline > 0) {
      return -1;
    }
    var longest = 5L << Math.min(round, 6);
    return round++ == 0 ? 0 : ThreadLocalRandom.current().nextLong(longest / 2, longest);
  }

  /** Returns the error to report once the tries have ended, or null. The library makes the error of a reply. */
  RuntimeException failure(Function<String, RuntimeException> errorOf) {
    if (mayHaveRun) {
      return new UncertainException(cause);
    }
    if (state == State.OVERTAKEN) {
      return errorOf.apply("TRYAGAIN: nothing was changed, and a later command of the pipeline has run");
    }
    if (state == State.NEEDS_NEW_NUMBER) {
      return errorOf.apply("TRYAGAIN: nothing was changed, since the ticket's number was refused");
    }
    if (cause == null) {
      var wasSent = state == State.ANSWERED;
      return wasSent ? null : errorOf.apply("TRYAGAIN: nothing was changed, since an earlier command has failed");
    }
    if (state == State.ANSWERED && cause.getMessage().startsWith(SCRIPT_ERROR)) {
      return errorOf.apply(cause.getMessage().substring(SCRIPT_ERROR.length()));
    }
    return cause instanceof RuntimeException own
        ? own
        : errorOf.apply("TRYAGAIN: nothing was changed (its last try got: " + cause + ")");
  }

  private void settle(State next) {
    state = next;
    mayHaveRun = false;
    isSettling = false;
    missingScript = null;
  }

  private void tryAgainIf(boolean isWorthIt) {
    state = isWorthIt && (hasTicket || !mayHaveRun) ? State.NEEDS_TRY : State.GIVEN_UP;
  }
}

package stripewell;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One command or one transaction, with all its tries. It decides what to do after each. See docs/tickets.md. */
final class Call {
  /** How long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it. */
  static final Duration TRY_TIMEOUT = Duration.ofSeconds(2);

  /** How long a call is tried again after its first failure. Receipts last longer. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  // Each of these says that one try has not run, and nothing of an earlier try.
  private static final Pattern PASSING_REFUSAL =
      Pattern.compile("(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS|LOADING)\\b");
  private static final Pattern LACK_OF_ROOM = Pattern.compile("(OVERLOADED|OOM|BUSY|ERR max number of clients)\\b");
  private static final Pattern LASTING_REFUSAL =
      Pattern.compile("(NOAUTH|NOPERM|WRONGPASS|EXECABORT|ERR tickets need|ERR unknown command)\\b");
  private static final Pattern WRONG_NUMBER = Pattern.compile("(UNCERTAIN forgotten|ERR ticket ahead) ([0-9a-fA-F]+)");

  // If a script's reply is lost and the next node lacks the script, this is sent under the same ticket. It gets the
  // script's receipt, or leaves a receipt of its own, after which the script cannot run.
  private static final String STAND_IN = "return redis.error_reply('NOTRUN the script has not run')";

  enum State {
    NEEDS_TRY,
    NEEDS_NEW_NUMBER,
    ANSWERED,
    GIVEN_UP,
    OVERTAKEN
  }

  /** The hash tag of its keys, or null if it has no ticket. Such a call is not sent again once it may have run. */
  final String tag;

  final boolean isRead;
  final boolean isWide;
  final boolean isBarrier;
  final boolean mayBlock;
  private final boolean isByHash;
  private final List<Call> watches;

  Issuer.Series series;
  long number;
  String ticket;
  State state = State.NEEDS_TRY;
  volatile boolean mayHaveRun;

  // What a node has said of a number that it would not take.
  long hint;
  boolean isAhead;

  private Throwable cause;
  private RuntimeException missingScript;
  private int round;
  private long deadline;

  Call(Words words) {
    tag = words.tag();
    isByHash = words.name().startsWith("evalsha");
    isRead = words.isRead();
    isWide = words.isWide();
    isBarrier = words.isBarrier();
    mayBlock = words.blocksForMillis() > 0;
    watches = List.of();
  }

  /** Makes the call of a transaction, which must not run without these WATCHes. */
  Call(List<Words> queued, List<Call> watches) {
    var tags = queued.stream().map(Words::tag).filter(it -> it != null);
    tag = tags.findFirst().orElse(watches.isEmpty() ? null : watches.get(0).tag);
    isByHash = false;
    isRead = false;
    isWide = queued.stream().anyMatch(Words::isWide);
    isBarrier = queued.subList(1, queued.size() - 1).stream().anyMatch(Words::isBarrier);
    mayBlock = false;
    this.watches = List.copyOf(watches);
  }

  /** Returns the words of the next try. */
  List<byte[]> wrap(Words words) {
    if (tag == null) {
      return words.all();
    }
    var whole = new StringBuilder(ticket);
    watches.forEach(watch -> whole.append('.').append(Long.toHexString(watch.number)));
    var wire = new ArrayList<>(List.of(Words.bytesOf("ONCE"), Words.bytesOf(whole.toString())));
    wire.addAll(words.all());
    if (missingScript != null) {
      wire.set(2, Words.bytesOf("EVAL"));
      wire.set(3, Words.bytesOf(STAND_IN));
    }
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
    if (wrongNumber.lookingAt()) {
      hint = Long.parseUnsignedLong(wrongNumber.group(2), 16);
      isAhead = wrongNumber.group(1).equals("ERR ticket ahead");
      state = mayHaveRun ? State.GIVEN_UP : State.NEEDS_NEW_NUMBER;
    } else if (text.startsWith("SUPERSEDED")) {
      // Another caller has given up on a later number. A try that had run would have left its receipt.
      hint = 0;
      isAhead = false;
      missingScript = null;
      settle(State.NEEDS_NEW_NUMBER);
    } else if (text.startsWith("UNCERTAIN")) {
      failed(error, true, true);
    } else if (PASSING_REFUSAL.matcher(text).lookingAt()) {
      tryAgainIf(true);
    } else if (LACK_OF_ROOM.matcher(text).lookingAt()) {
      tryAgainIf(mayHaveRun);
    } else if (LASTING_REFUSAL.matcher(text).lookingAt()) {
      state = State.GIVEN_UP;
    } else if (text.startsWith("NOSCRIPT") && isByHash && mayHaveRun) {
      missingScript = error;
      // The stand-in could not find the receipt of a script that names no key.
      tryAgainIf(!isWide);
    } else if (text.startsWith("NOTRUN") && missingScript != null) {
      cause = missingScript;
      settle(State.GIVEN_UP);
    } else {
      settle(State.ANSWERED);
    }
  }

  boolean isPending() {
    return state == State.NEEDS_TRY || state == State.NEEDS_NEW_NUMBER;
  }

  /** Returns the pause before the next try, in milliseconds, or -1 if there is to be none. */
  long nextPause() {
    if (round == 0) {
      deadline = System.nanoTime() + PATIENCE.toNanos();
    }
    if (!isPending() || System.nanoTime() - deadline > 0) {
      return -1;
    }
    var longest = 5L << Math.min(round, 6);
    return round++ == 0 ? 0 : ThreadLocalRandom.current().nextLong(longest / 2, longest);
  }

  /** Returns the error to report once the tries have ended, or null. The library makes the error of a refusal. */
  RuntimeException failure(Function<String, RuntimeException> refusal) {
    if (mayHaveRun) {
      return new UncertainException(cause);
    }
    if (cause == null && isPending()) {
      return refusal.apply("TRYAGAIN: nothing was changed, since an earlier command of the pipeline has failed");
    }
    return switch (state) {
      case NEEDS_NEW_NUMBER -> refusal.apply("TRYAGAIN: nothing was changed, since the ticket's number was refused");
      case OVERTAKEN -> refusal.apply("TRYAGAIN: nothing was changed, and a later command of the pipeline has run");
      default ->
          cause == null || cause instanceof RuntimeException
              ? (RuntimeException) cause
              : refusal.apply("TRYAGAIN: nothing was changed (its last try got: " + cause + ")");
    };
  }

  /** Ends each call of a pipeline that would now run after a later call on the same keys. */
  static void endOvertaken(List<Call> calls) {
    var answeredTags = new HashSet<String>();
    for (var index = calls.size() - 1; index >= 0; index--) {
      var call = calls.get(index);
      if (call.state == State.ANSWERED && call.tag != null) {
        answeredTags.add(call.tag);
      } else if (call.isPending() && answeredTags.contains(call.tag) && !call.mayHaveRun) {
        call.state = State.OVERTAKEN;
      }
    }
  }

  private void settle(State next) {
    state = next;
    mayHaveRun = false;
  }

  private void tryAgainIf(boolean isWorthIt) {
    state = isWorthIt && (tag != null || !mayHaveRun) ? State.NEEDS_TRY : State.GIVEN_UP;
  }
}

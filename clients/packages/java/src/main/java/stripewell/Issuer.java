package stripewell;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Gives out the tickets of one client, and remembers the writes that it has given up. */
final class Issuer {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration CLOCK_LIFETIME = Duration.ofMinutes(1);
  // How many tags' given-up writes are remembered, and how many of each tag.
  private static final int MOST_LEFT_TAGS = 10_000;
  private static final int MOST_LEFT_OF_TAG = 1_000;

  /** A write that was given up and may yet take effect, in the slot of one of its keys. */
  record Left(String tag, byte[] key, Series series, long number, String ticket) {}

  /** The rising numbers of one id. A client begins a new series if its numbers must go back. */
  static final class Series {
    private final String client = Long.toHexString(RANDOM.nextLong());
    // The numbers of the calls that have not ended.
    private final TreeSet<Long> waiting = new TreeSet<>();
    // Those of them that a gateway may divide.
    private final TreeSet<Long> divided = new TreeSet<>();
    private long last;
    private long givenUp;

    /** It stays under each divided write, of which it could shut out one share after another has run. */
    private long fence() {
      return divided.isEmpty() ? givenUp : Math.min(givenUp, divided.first() - 1);
    }
  }

  private Series series = new Series();

  // A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
  // takes that series again, which frees the last one's receipt.
  private final ArrayDeque<Series> spares = new ArrayDeque<>();

  private final Map<String, Set<Left>> left = new LinkedHashMap<>();

  // The local clock stands in only while TIME fails.
  private long offset = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private boolean hasTriedClock;
  private long nextReading;

  synchronized boolean hasTriedClock() {
    return hasTriedClock;
  }

  /** Until the first reading has ended, every caller makes one. Later ones fall to a single caller. */
  synchronized boolean wantsClock() {
    if (hasTriedClock && System.nanoTime() - nextReading < 0) {
      return false;
    }
    nextReading = System.nanoTime() + CLOCK_LIFETIME.toNanos();
    return true;
  }

  synchronized void noteClock(long seconds, long micros) {
    setClock(seconds * 1_000_000 + micros);
    hasTriedClock = true;
  }

  synchronized void noteClockFailure() {
    nextReading = System.nanoTime() + Call.TRY_TIMEOUT.toNanos();
    hasTriedClock = true;
  }

  /** Gives a call the ticket for its next try, which is the one that it has unless a node has refused the number. */
  synchronized void prepare(Call call) {
    if (call.state == Call.State.NEEDS_NEW_NUMBER) {
      end(call);
      if (call.isAhead && (call.mayBlock || call.series == series)) {
        series = new Series();
        spares.clear();
        setClock(call.hint);
      } else if (!call.isAhead && call.hint > now()) {
        setClock(call.hint);
      }
      call.state = Call.State.NEEDS_TRY;
    } else if (!call.hasTicket || call.ticket != null) {
      return;
    }
    var own = call.mayBlock ? Objects.requireNonNullElseGet(spares.poll(), Series::new) : series;
    own.last = Math.max(own.last + 1, now());
    own.waiting.add(own.last);
    if (call.isDivided()) {
      own.divided.add(own.last);
    }
    call.series = own;
    call.fence = own.fence();
    call.number = own.last;
    var numbers = Long.toHexString(call.number) + "." + Long.toHexString(own.waiting.first());
    call.ticket = own.client + "." + numbers + "." + Long.toHexString(call.fence);
  }

  /** Each given-up write that the call's own fence would miss. The stand-ins for those must end before it is sent. */
  synchronized List<Left> leftBefore(Call call) {
    if (left.isEmpty() || call.isRead || call.ticket != null) {
      return List.of();
    }
    var missed = new ArrayList<Left>();
    // A script that names no key may write any.
    var tags = call.hasTicket && call.keys.isEmpty() ? left.keySet() : call.keys.keySet();
    tags.forEach(tag -> missed.addAll(left.getOrDefault(tag, Set.of())));
    missed.removeIf(it -> !call.mayBlock && it.series == series && it.number <= series.fence());
    return missed;
  }

  synchronized void end(Call call) {
    if (!left.isEmpty() && call.state == Call.State.ANSWERED && !call.isRead) {
      call.keys.keySet().forEach(tag -> forgetShutOut(tag, call));
    }
    if (call.mayHaveRun) {
      abandon(call);
    }
    if (call.series != null && call.series.waiting.remove(call.number)) {
      call.series.divided.remove(call.number);
      if (call.mayBlock) {
        spares.push(call.series);
      }
    }
  }

  /** Nobody waits for the call any more. A try may still be on its way, and must not undo a later write. */
  synchronized void abandon(Call call) {
    if (call.isRead || call.series == null || !call.series.waiting.contains(call.number)) {
      return;
    }
    call.series.givenUp = Math.max(call.series.givenUp, call.number);
    for (var key : call.keys.entrySet()) {
      var ofTag = left.computeIfAbsent(key.getKey(), tag -> new LinkedHashSet<>());
      ofTag.add(new Left(key.getKey(), key.getValue(), call.series, call.number, call.ticket));
      dropOldestBeyond(ofTag, MOST_LEFT_OF_TAG);
      dropOldestBeyond(left.keySet(), MOST_LEFT_TAGS);
    }
  }

  private static void dropOldestBeyond(Set<?> items, int most) {
    if (items.size() > most) {
      items.remove(items.iterator().next());
    }
  }

  private void forgetShutOut(String tag, Call answered) {
    var ofTag = left.get(tag);
    if (ofTag == null) {
      return;
    }
    ofTag.removeIf(it -> it == answered.left || (it.series == answered.series && it.number <= answered.fence));
    if (ofTag.isEmpty()) {
      left.remove(tag);
    }
  }

  private void setClock(long micros) {
    offset = micros - System.nanoTime() / 1000;
  }

  private long now() {
    return offset + System.nanoTime() / 1000;
  }
}

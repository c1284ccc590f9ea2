package stripewell;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.TreeSet;

/** Gives out the tickets of one client. The local clock stands in only while TIME fails. */
final class Issuer {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration CLOCK_LIFETIME = Duration.ofMinutes(1);

  /** The rising numbers of one id. A client begins a new series if its numbers must go back. */
  static final class Series {
    private final String client = Long.toHexString(RANDOM.nextLong());
    // The numbers of the calls that have not ended.
    private final TreeSet<Long> waiting = new TreeSet<>();
    private long last;
    private long fence;
  }

  private Series series = new Series();

  // A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
  // takes that series again, which frees the last one's receipt.
  private final ArrayDeque<Series> spares = new ArrayDeque<>();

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
    } else if (call.tag == null || call.series != null) {
      return;
    }
    var own = call.mayBlock ? Objects.requireNonNullElseGet(spares.poll(), Series::new) : series;
    own.last = Math.max(own.last + 1, now());
    own.waiting.add(own.last);
    call.series = own;
    call.number = own.last;
    var numbers = Long.toHexString(call.number) + "." + Long.toHexString(own.waiting.first());
    call.ticket = own.client + "." + numbers + "." + Long.toHexString(own.fence);
  }

  synchronized void end(Call call) {
    if (call.series == null) {
      return;
    }
    if (call.series.waiting.remove(call.number) && call.mayBlock) {
      spares.push(call.series);
    }
    // A try may still be on its way, and must not undo a later write.
    if (call.mayHaveRun) {
      call.series.fence = Math.max(call.series.fence, call.number);
    }
  }

  /** Shuts out the tries of a call that has not ended, but that nobody waits for any more. */
  synchronized void abandon(Call call) {
    if (call.series != null && call.series.waiting.contains(call.number)) {
      call.series.fence = Math.max(call.series.fence, call.number);
    }
  }

  private void setClock(long micros) {
    offset = micros - System.nanoTime() / 1000;
  }

  private long now() {
    return offset + System.nanoTime() / 1000;
  }
}

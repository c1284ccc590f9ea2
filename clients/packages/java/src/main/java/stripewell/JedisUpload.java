package stripewell;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.Connection;

/** Closes a connection whose server has stopped reading, since a socket has no timeout for writes. */
final class JedisUpload implements AutoCloseable {
  /** The kernel takes this much from an idle connection at once. */
  private static final long NEVER_BLOCKS_BYTES = 8 << 10;

  /** Jedis shows no progress within one request, so a request is given time for this rate. */
  private static final long LEAST_BYTES_PER_MILLI = 500;

  private static final long TICK_MILLIS = 250;
  private static final ScheduledThreadPoolExecutor TIMER = startTimer();

  private final Connection connection;
  private long bytes;
  private ScheduledFuture<?> ticks;
  private volatile Call current;
  private volatile long dueAt;

  JedisUpload(Connection connection) {
    this.connection = connection;
  }

  private static ScheduledThreadPoolExecutor startTimer() {
    var timer =
        new ScheduledThreadPoolExecutor(
            1,
            work -> {
              var thread = new Thread(work, "stripewell-uploads");
              thread.setDaemon(true);
              return thread;
            });
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(1, TimeUnit.MINUTES);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }

  /** Gives the next request its time to be written. */
  void allow(JedisRequest request) {
    var own = request.bytes();
    bytes += own;
    if (bytes <= NEVER_BLOCKS_BYTES || connection.getSoTimeout() == 0) {
      return;
    }
    var millis = (connection.getSoTimeout() + own / LEAST_BYTES_PER_MILLI) * request.call.slowness();
    dueAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    current = request.call;
    if (ticks == null) {
      ticks = TIMER.scheduleWithFixedDelay(this::closeIfStuck, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void closeIfStuck() {
    if (System.nanoTime() - dueAt > 0 && !connection.isBroken()) {
      current.slowTries++;
      try {
        connection.forceDisconnect();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  @Override
  public void close() {
    if (ticks != null) {
      ticks.cancel(false);
    }
  }
}

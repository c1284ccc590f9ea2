import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.redisson.Redisson;
import org.redisson.api.RLocalCachedMap;
import org.redisson.api.RedissonClient;
import org.redisson.api.options.LocalCachedMapOptions;
import org.redisson.config.Config;

/**
 * Two application servers with Redisson, set up to recover quickly. See docs/develop.md.
 *
 * <p>For each line they contend for locks and semaphores, and change maps that both cache. The answer
 * is OK, or WRONG if a guarantee was broken, or ERROR if a request failed.
 */
public class WithRedisson {
  /** Enough names that most nodes have one. */
  private static final int NAMES = 12;
  /** A waiter that misses the message of a release sleeps until the lock's lease ends, after 30 s. */
  private static final int PATIENCE_S = 15;

  private final List<RedissonClient> servers = new ArrayList<>();
  private final List<List<RLocalCachedMap<String, Integer>>> caches = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private int round = 0;

  private static RedissonClient connect(String[] addresses) {
    var config = new Config();
    var cluster = config.useClusterServers();
    cluster.setTimeout(2000).setConnectTimeout(1000).setScanInterval(1000);
    // This only keeps the test small.
    cluster.setMasterConnectionMinimumIdleSize(1).setSlaveConnectionMinimumIdleSize(1);
    config.setThreads(2).setNettyThreads(4);
    for (var address : addresses) {
      cluster.addNodeAddress("redis://" + address);
    }
    return Redisson.create(config);
  }

  private WithRedisson(String[] addresses) {
    for (int server = 0; server < 2; server++) {
      servers.add(connect(addresses));
      caches.add(new ArrayList<>());
      for (int name = 0; name < NAMES; name++) {
        // A cache may have missed a message while its subscription was being made again.
        var options =
            LocalCachedMapOptions.<String, Integer>name("prices" + name)
                .reconnectionStrategy(LocalCachedMapOptions.ReconnectionStrategy.CLEAR);
        caches.get(server).add(servers.get(server).getLocalCachedMap(options));
      }
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }

  private Void useLock(RedissonClient server, String name, AtomicInteger inside) throws Exception {
    var lock = server.getLock(name);
    if (!lock.tryLock(PATIENCE_S, TimeUnit.SECONDS)) {
      throw new IllegalStateException("waited in vain for " + name);
    }
    require(inside.incrementAndGet() == 1, "two hold " + name);
    Thread.sleep(3);
    inside.decrementAndGet();
    lock.unlock();
    return null;
  }

  private Void usePermit(RedissonClient server, String name, AtomicInteger inside)
      throws Exception {
    var semaphore = server.getSemaphore(name);
    semaphore.trySetPermits(2);
    if (!semaphore.tryAcquire(Duration.ofSeconds(PATIENCE_S))) {
      throw new IllegalStateException("waited in vain for " + name);
    }
    require(inside.incrementAndGet() <= 2, "three hold " + name);
    Thread.sleep(3);
    inside.decrementAndGet();
    semaphore.release();
    return null;
  }

  private Void changePrice(int name, int price) throws Exception {
    var reader = caches.get(price % 2).get(name);
    reader.get("sword");
    caches.get(1 - price % 2).get(name).fastPut("sword", price);
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_S);
    while (!Integer.valueOf(price).equals(reader.get("sword"))) {
      require(System.nanoTime() < deadline, "the cache of prices" + name + " stays stale");
      Thread.sleep(2);
    }
    return null;
  }

  private String playRound() throws InterruptedException {
    var tasks = new ArrayList<Callable<Void>>();
    int price = ++round;
    for (int index = 0; index < NAMES; index++) {
      // A request that failed may have left an earlier round's lock held.
      int name = index;
      var suffix = round + ":" + name;
      AtomicInteger holders = new AtomicInteger(), permitHolders = new AtomicInteger();
      for (int thread = 0; thread < 4; thread++) {
        var server = servers.get(thread % 2);
        tasks.add(() -> useLock(server, "guild:" + suffix, holders));
        tasks.add(() -> usePermit(server, "queue:" + suffix, permitHolders));
      }
      tasks.add(() -> changePrice(name, price));
    }
    var answer = "OK";
    for (var outcome : threads.invokeAll(tasks)) {
      try {
        outcome.get();
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof AssertionError wrong) {
          return "WRONG " + wrong.getMessage();
        }
        answer = "ERROR " + failure.getCause().toString().replace('\n', ' ');
      }
    }
    return answer;
  }

  public static void main(String[] addresses) throws InterruptedException {
    var game = new WithRedisson(addresses);
    for (var lines = new Scanner(System.in); lines.hasNextLine(); lines.nextLine()) {
      System.out.println(game.playRound());
    }
    System.exit(0);
  }
}

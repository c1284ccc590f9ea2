import io.lettuce.core.RedisFuture;
import io.lettuce.core.ScriptOutputType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.exceptions.JedisAskDataException;
import redis.clients.jedis.exceptions.JedisMovedDataException;

/** The part of Jedis and Lettuce in the test of planned operations: see planned_operations.rs. */
public class Workload {
  static final int WORKERS = 3;
  static final int KEYS = 30;
  static final String KEY_PREFIX = System.getenv().getOrDefault("KEY_PREFIX", "");
  static final String WORKS = System.getenv().getOrDefault("WORKS", "");
  static final String SCRIPT = "return redis.call('INCR', KEYS[1])";
  static final Map<String, Long> COUNTERS = new ConcurrentHashMap<>();

  /** Raises a counter, and returns the values that it went through. */
  interface Work extends Function<String, List<Long>> {}

  static Map<String, Work> withJedis(String address) {
    var commands = jedis(address);
    var scripts = jedis(address);
    var pipelines = jedis(address);
    return Map.of(
        "command", key -> List.of(commands.incr(key)),
        "script", key -> List.of((Long) scripts.eval(SCRIPT, 1, key)),
        "read", key -> checkRead(commands.get(KEY_PREFIX)),
        "pipeline", key -> pipeline(pipelines, key));
  }

  /** Checks a read of a key that the test has set. It raises no counter. */
  static List<Long> checkRead(String value) {
    if (!"fixed".equals(value)) {
      throw new IllegalStateException("a wrong read: " + value);
    }
    return List.of();
  }

  static RedisClusterClient jedis(String address) {
    var builder = RedisClusterClient.builder().nodes(Set.of(HostAndPort.from(address)));
    return builder.topologyRefreshPeriod(Duration.ofSeconds(1)).build();
  }

  /** Jedis's pipelines follow no redirection, with Redis either, so the application tries again. */
  static List<Long> pipeline(RedisClusterClient cluster, String key) {
    // Each connection of the pool may refuse once.
    for (int refusals = 0; ; ) {
      try (var pipeline = cluster.pipelined()) {
        var reply = pipeline.incr(key);
        pipeline.sync();
        return List.of(reply.get());
      } catch (JedisMovedDataException moved) {
        // An ordinary command makes Jedis refresh its map.
        cluster.exists(key);
      } catch (JedisAskDataException refusal) {
        if (++refusals > 2 * WORKERS) {
          throw refusal;
        }
      }
    }
  }

  static Map<String, Work> withLettuce(String address) {
    var client = io.lettuce.core.cluster.RedisClusterClient.create("redis://" + address);
    var commands = client.connect().sync();
    var scripts = client.connect().sync();
    var pipelines = client.connect().async();
    return Map.of(
        "command", key -> List.of(commands.incr(key)),
        "script", key -> List.of(scripts.<Long>eval(SCRIPT, ScriptOutputType.INTEGER, key)),
        "read", key -> checkRead(commands.get(KEY_PREFIX)),
        "pipeline", key -> awaitAll(Stream.generate(() -> pipelines.incr(key)).limit(3).toList()));
  }

  static List<Long> awaitAll(List<RedisFuture<Long>> replies) {
    return replies.stream().map(it -> it.toCompletableFuture().join()).toList();
  }

  static void run(String prefix, Work work, boolean isCalm) {
    for (int number = 0; number < KEYS; number++) {
      var key = KEY_PREFIX + prefix + ":" + number;
      var values = work.apply(key);
      for (long value : isCalm ? values : values.stream().sorted().toList()) {
        long expected = COUNTERS.merge(key, 1L, Long::sum);
        if (value != expected) {
          throw new IllegalStateException(key + " is " + value + ", not " + expected);
        }
      }
    }
  }

  public static void main(String[] arguments) {
    var library = arguments[0];
    var works = library.equals("jedis") ? withJedis(arguments[1]) : withLettuce(arguments[1]);
    var pool = Executors.newCachedThreadPool();
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var isCalm = lines.nextLine().equals("calm");
      var runs = new ArrayList<CompletableFuture<Void>>();
      for (var work : works.entrySet()) {
        if (WORKS.isEmpty() ? work.getKey().equals("read") : !WORKS.contains(work.getKey())) {
          continue;
        }
        for (int worker = 0; worker < WORKERS; worker++) {
          var prefix = library + ":" + work.getKey() + ":" + worker;
          runs.add(CompletableFuture.runAsync(() -> run(prefix, work.getValue(), isCalm), pool));
        }
      }
      var all = CompletableFuture.allOf(runs.toArray(new CompletableFuture<?>[0]));
      System.out.println(all.handle((done, error) -> error == null ? "OK" : "ERROR " + error).join());
    }
    System.exit(0);
  }
}

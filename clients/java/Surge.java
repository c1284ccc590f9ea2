import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import java.time.Duration;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;

/** The part of Jedis and Lettuce in the test of a surge: see surges.rs. */
public class Surge {
  static Supplier<CompletionStage<Object>> withJedis(String address, String script, String key) {
    var pool = new ConnectionPoolConfig();
    pool.setMaxTotal(20);
    pool.setMaxIdle(20);
    pool.setMaxWait(Duration.ofMillis(250));
    var cluster =
        RedisClusterClient.builder()
            .nodes(Set.of(HostAndPort.from(address)))
            .clientConfig(DefaultJedisClientConfig.builder().socketTimeoutMillis(1000).build())
            .poolConfig(pool)
            .maxTotalRetriesDuration(Duration.ofSeconds(1))
            .build();
    var threads = Executors.newCachedThreadPool();
    return () -> CompletableFuture.supplyAsync(() -> cluster.eval(script, 1, key), threads);
  }

  static Supplier<CompletionStage<Object>> withLettuce(String address, String script, String key) {
    var client = io.lettuce.core.cluster.RedisClusterClient.create("redis://" + address);
    var timeouts = TimeoutOptions.enabled(Duration.ofSeconds(1));
    client.setOptions(ClusterClientOptions.builder().timeoutOptions(timeouts).build());
    var cluster = client.connect().async();
    return () -> cluster.eval(script, ScriptOutputType.INTEGER, key);
  }

  public static void main(String[] words) {
    var request =
        words[0].equals("jedis")
            ? withJedis(words[1], words[2], words[3])
            : withLettuce(words[1], words[2], words[3]);
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var id = lines.nextLine();
      request.get().whenComplete((reply, error) -> System.out.println(id + " " + (error == null ? "OK" : error)));
    }
  }
}

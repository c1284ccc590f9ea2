import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;
import java.util.stream.Collectors;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;

/** Jedis, set up to recover quickly. See docs/develop.md. */
public class WithJedis {
  public static void main(String[] addresses) {
    var timeouts =
        DefaultJedisClientConfig.builder().connectionTimeoutMillis(1000).socketTimeoutMillis(1000);
    var cluster =
        RedisClusterClient.builder()
            .nodes(Arrays.stream(addresses).map(HostAndPort::from).collect(Collectors.toSet()))
            .clientConfig(timeouts.build())
            .maxAttempts(5)
            .maxTotalRetriesDuration(Duration.ofSeconds(1))
            .topologyRefreshPeriod(Duration.ofSeconds(1))
            .build();

    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var words = lines.nextLine().split(" ");
      try {
        System.out.println(words.length > 1 ? cluster.set(words[0], words[1]) : cluster.get(words[0]));
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error);
      }
    }
    cluster.close();
  }
}

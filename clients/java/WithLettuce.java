import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;

/** Lettuce, set up to recover quickly. See docs/develop.md. */
public class WithLettuce {
  public static void main(String[] addresses) {
    var seeds = Arrays.stream(addresses).map(at -> RedisURI.create("redis://" + at + "?timeout=1s"));
    var client = RedisClusterClient.create(seeds.toList());
    var refresh =
        ClusterTopologyRefreshOptions.builder()
            .enablePeriodicRefresh(Duration.ofSeconds(1))
            .dynamicRefreshSources(false);
    client.setOptions(
        ClusterClientOptions.builder()
            .socketOptions(SocketOptions.builder().connectTimeout(Duration.ofSeconds(1)).build())
            .topologyRefreshOptions(refresh.build())
            .build());
    var cluster = client.connect().sync();

    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var words = lines.nextLine().split(" ");
      try {
        System.out.println(words.length > 1 ? cluster.set(words[0], words[1]) : cluster.get(words[0]));
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error);
      }
    }
    client.shutdown();
  }
}

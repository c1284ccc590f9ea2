import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.api.sync.RedisStringCommands;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;

/** Lettuce, set up to recover quickly and to send no write twice. See docs/develop.md. */
public class WithLettuce {
  static RedisClusterClient toCluster(String[] addresses) {
    var seeds = Arrays.stream(addresses).map(at -> RedisURI.create("redis://" + at + "?timeout=1s"));
    var client = RedisClusterClient.create(seeds.toList());
    var refresh =
        ClusterTopologyRefreshOptions.builder()
            .enablePeriodicRefresh(Duration.ofSeconds(1))
            .dynamicRefreshSources(false)
            // To close the connection to a replaced node would send its unanswered commands to the next.
            .closeStaleConnections(false);
    client.setOptions(
        ClusterClientOptions.builder()
            .socketOptions(SocketOptions.builder().connectTimeout(Duration.ofSeconds(1)).build())
            // No command that a broken connection left unanswered is sent again.
            .replayFilter(command -> true)
            .topologyRefreshOptions(refresh.build())
            .build());
    return client;
  }

  static RedisClient toGateway(String address) {
    var client = RedisClient.create("redis://" + address + "?timeout=5s");
    client.setOptions(ClientOptions.builder().replayFilter(command -> true).build());
    return client;
  }

  public static void main(String[] words) {
    if (words[0].equals("--gateway")) {
      try (var client = toGateway(words[1])) {
        serve(client.connect().sync());
      }
    } else {
      try (var client = toCluster(words)) {
        serve(client.connect().sync());
      }
    }
  }

  static void serve(RedisStringCommands<String, String> store) {
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var words = lines.nextLine().split(" ");
      try {
        System.out.println(words.length > 1 ? store.set(words[0], words[1]) : store.get(words[0]));
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error);
      }
    }
  }
}

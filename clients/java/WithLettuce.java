import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.api.sync.RedisStringCommands;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.protocol.CommandHandler;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;

/** Lettuce, set up to recover quickly and to send no write twice. See docs/develop.md. */
public class WithLettuce {
  /** Fails the commands that a closed connection leaves unanswered, which Lettuce would send again. */
  static class SendOnce implements NettyCustomizer {
    @Override
    public void afterChannelInitialized(Channel channel) {
      var unanswered = channel.pipeline().get(CommandHandler.class).getStack();
      var error = new RedisException("UNCERTAIN the connection has closed");
      channel
          .closeFuture()
          .addListener(closed -> List.copyOf(unanswered).forEach(it -> it.completeExceptionally(error)));
    }
  }

  static final ClientResources SEND_ONCE =
      ClientResources.builder().nettyCustomizer(new SendOnce()).build();

  static RedisClusterClient toCluster(String[] addresses) {
    var seeds = Arrays.stream(addresses).map(at -> RedisURI.create("redis://" + at + "?timeout=1s"));
    var client = RedisClusterClient.create(SEND_ONCE, seeds.toList());
    var refresh =
        ClusterTopologyRefreshOptions.builder()
            .enablePeriodicRefresh(Duration.ofSeconds(1))
            .dynamicRefreshSources(false);
    client.setOptions(
        ClusterClientOptions.builder()
            .socketOptions(SocketOptions.builder().connectTimeout(Duration.ofSeconds(1)).build())
            .topologyRefreshOptions(refresh.build())
            .build());
    return client;
  }

  static RedisClient toGateway(String address) {
    return RedisClient.create(SEND_ONCE, "redis://" + address + "?timeout=5s");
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

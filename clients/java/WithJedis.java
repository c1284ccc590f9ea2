import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;
import java.util.stream.Collectors;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.Connection;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.StaticCommandFlagsRegistry;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.executors.ClusterCommandExecutor;
import redis.clients.jedis.providers.ClusterConnectionProvider;

/** Jedis, set up to recover quickly and to send no write twice. See docs/develop.md. */
public class WithJedis {
  /** How often the map is fetched while no call fails. Make it 30 s in a large cluster. */
  static final Duration REFRESH_PERIOD =
      Duration.ofSeconds(Long.parseLong(System.getenv().getOrDefault("REFRESH_SECONDS", "1")));

  static UnifiedJedis toCluster(String[] addresses) {
    var second = Duration.ofSeconds(1);
    var config = DefaultJedisClientConfig.builder().timeoutMillis(1000).build();
    var seeds = Arrays.stream(addresses).map(HostAndPort::from).collect(Collectors.toSet());
    var nodes = new ClusterConnectionProvider(seeds, config, new ConnectionPoolConfig(), REFRESH_PERIOD);
    // Jedis would send a request again after a lost reply, and its only limit on that also limits redirections.
    var sendOnce =
        new ClusterCommandExecutor(nodes, 5, second, StaticCommandFlagsRegistry.registry()) {
          @Override
          protected <T> T execute(Connection connection, CommandObject<T> command) {
            try {
              return super.execute(connection, command);
            } catch (JedisConnectionException error) {
              nodes.renewSlotCache();
              throw new JedisException("UNCERTAIN " + error.getMessage(), error);
            }
          }
        };
    return RedisClusterClient.builder()
        .nodes(seeds)
        .clientConfig(config)
        .connectionProvider(nodes)
        .commandExecutor(sendOnce)
        .build();
  }

  static UnifiedJedis toGateway(String address) {
    var config = DefaultJedisClientConfig.builder().socketTimeoutMillis(5000).build();
    return RedisClient.builder().hostAndPort(HostAndPort.from(address)).clientConfig(config).build();
  }

  public static void main(String[] words) {
    var client = words[0].equals("--gateway") ? toGateway(words[1]) : toCluster(words);
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var request = lines.nextLine().split(" ");
      try {
        System.out.println(request.length > 1 ? client.set(request[0], request[1]) : client.get(request[0]));
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error);
      }
    }
    client.close();
  }
}

import java.util.Arrays;
import java.util.Scanner;
import java.util.stream.Collectors;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.csc.CacheConfig;

/** Reads through Jedis's own cache. Answers a line `cached:KEY` with the value, and says where that came from. */
public class WithJedisCache {
  public static void main(String[] addresses) {
    var client =
        RedisClusterClient.builder()
            .nodes(Arrays.stream(addresses).map(HostAndPort::from).collect(Collectors.toSet()))
            .clientConfig(DefaultJedisClientConfig.builder().resp3().timeoutMillis(1000).build())
            .cacheConfig(CacheConfig.builder().build())
            .build();
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var key = lines.nextLine().substring("cached:".length());
      try {
        var hits = client.getCache().getStats().getHitCount();
        var value = client.get(key);
        System.out.println(client.getCache().getStats().getHitCount() > hits ? value + " from the cache" : value);
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error);
      }
    }
    client.close();
  }
}

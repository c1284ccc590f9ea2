package stripewell;

import java.util.Set;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.ClusterCommandObjects;
import redis.clients.jedis.CommandObjects;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.providers.ClusterConnectionProvider;
import redis.clients.jedis.providers.PooledConnectionProvider;

/**
 * Makes Jedis run each write exactly once on Stripewell.
 *
 * <pre>UnifiedJedis client = StripewellJedis.toCluster(seeds);</pre>
 *
 * A call gets a ticket, and is sent again with it until it has an answer or 30 s have passed.
 */
public class StripewellJedis extends UnifiedJedis {
  private final JedisSender sender;

  private StripewellJedis(JedisSender sender, JedisClientConfig config) {
    super(sender, sender.servers.provider, config, null);
    this.sender = sender;
  }

  public static UnifiedJedis toCluster(Set<HostAndPort> seeds) {
    return toCluster(seeds, DefaultJedisClientConfig.builder().build(), new ConnectionPoolConfig());
  }

  public static UnifiedJedis toCluster(Set<HostAndPort> seeds, JedisClientConfig config, ConnectionPoolConfig pool) {
    var logins = new JedisLogins(config);
    var nodes = new JedisServers.Nodes(new ClusterConnectionProvider(seeds, logins.config, pool), logins.config);
    return new StripewellJedis(new JedisSender(nodes, logins), config) {
      @Override
      protected CommandObjects newCommandObjects(RedisProtocol protocol) {
        return new ClusterCommandObjects(protocol);
      }
    };
  }

  public static UnifiedJedis toGateway(HostAndPort address) {
    return toGateway(address, DefaultJedisClientConfig.builder().build(), new ConnectionPoolConfig());
  }

  public static UnifiedJedis toGateway(HostAndPort address, JedisClientConfig config, ConnectionPoolConfig pool) {
    var logins = new JedisLogins(config);
    var gateway = new JedisServers.Gateway(new PooledConnectionProvider(address, logins.config, pool), address);
    return new StripewellJedis(new JedisSender(gateway, logins), config);
  }

  @Override
  public AbstractPipeline pipelined() {
    return new JedisPipeline(sender, commandObjects);
  }

  @Override
  public AbstractTransaction transaction(boolean doMulti) {
    return new JedisTransaction(sender, commandObjects, doMulti);
  }
}

package stripewell;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.StaticCommandFlagsRegistry;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.executors.ClusterCommandExecutor;
import redis.clients.jedis.executors.CommandExecutor;
import redis.clients.jedis.executors.DefaultCommandExecutor;
import redis.clients.jedis.providers.ClusterConnectionProvider;
import redis.clients.jedis.providers.ConnectionProvider;

/** Finds and lends Jedis's connections, to the nodes or to a gateway. */
abstract class JedisServers {
  final ConnectionProvider provider;

  /** Jedis's own executor, for the commands that have no key. */
  final CommandExecutor library;

  JedisServers(ConnectionProvider provider, CommandExecutor library) {
    this.provider = provider;
    this.library = library;
  }

  /** Returns null if the slot has no owner. */
  abstract HostAndPort ownerOf(int slot);

  abstract Connection borrow(HostAndPort address);

  /** Reads the map of slots again. */
  abstract void refresh(HostAndPort failed);

  static final class Gateway extends JedisServers {
    private final HostAndPort address;

    Gateway(ConnectionProvider provider, HostAndPort address) {
      super(provider, new DefaultCommandExecutor(provider));
      this.address = address;
    }

    @Override
    HostAndPort ownerOf(int slot) {
      return address;
    }

    @Override
    Connection borrow(HostAndPort address) {
      return provider.getConnection();
    }

    @Override
    void refresh(HostAndPort failed) {}
  }

  static final class Nodes extends JedisServers {
    private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(100);

    private final ClusterConnectionProvider nodes;
    private final JedisClientConfig config;
    private final AtomicLong nextRefresh = new AtomicLong(System.nanoTime());

    Nodes(ClusterConnectionProvider nodes, JedisClientConfig config) {
      super(nodes, new ClusterCommandExecutor(nodes, 5, Duration.ofSeconds(10), StaticCommandFlagsRegistry.registry()));
      this.nodes = nodes;
      this.config = config;
    }

    @Override
    HostAndPort ownerOf(int slot) {
      return nodes.getNode(slot);
    }

    @Override
    Connection borrow(HostAndPort address) {
      return nodes.getConnection(address);
    }

    /** Jedis would ask its first seed every time, though that may be the node that is frozen or cut off. */
    @Override
    void refresh(HostAndPort failed) {
      var due = nextRefresh.get();
      var now = System.nanoTime();
      if (now - due < 0 || !nextRefresh.compareAndSet(due, now + MIN_REFRESH_INTERVAL.toNanos())) {
        return;
      }
      var others = new ArrayList<>(nodes.getNodes().keySet());
      others.remove(String.valueOf(failed));
      if (others.isEmpty()) {
        nodes.renewSlotCache();
        return;
      }
      var other = HostAndPort.from(others.get(ThreadLocalRandom.current().nextInt(others.size())));
      try (var connection = new Connection(other, config)) {
        nodes.renewSlotCache(connection);
      } catch (JedisException unreachable) {
        nodes.renewSlotCache();
      }
    }
  }
}

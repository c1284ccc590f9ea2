package stripewell;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisChannelHandler;
import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.StatefulRedisConnectionImpl;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.push.PushListener;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterPushHandler;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.StatefulRedisClusterConnectionImpl;
import io.lettuce.core.cluster.models.partitions.Partitions;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.json.JsonParser;
import io.lettuce.core.protocol.PushHandler;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.pubsub.PubSubEndpoint;
import io.lettuce.core.pubsub.StatefulRedisPubSubConnectionImpl;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.Delay;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Makes Lettuce run each write exactly once on Stripewell.
 *
 * <pre>RedisClusterClient client = StripewellLettuce.toCluster(seeds);</pre>
 *
 * A call gets a ticket, and is sent again with it until it has an answer, is cancelled, or 30 s have passed.
 */
public final class StripewellLettuce {
  private static final SocketOptions SOCKETS = SocketOptions.builder().connectTimeout(Duration.ofSeconds(1)).build();

  private static final int NODES_PER_REFRESH = 3;

  private static final PushHandler NO_PUSHES =
      new PushHandler() {
        @Override
        public void addListener(PushListener listener) {
          throw new UnsupportedOperationException("a connection for transactions gets no pushes");
        }

        @Override
        public void removeListener(PushListener listener) {}

        @Override
        public Collection<PushListener> getPushListeners() {
          return List.of();
        }
      };

  private StripewellLettuce() {}

  public static RedisClusterClient toCluster(List<RedisURI> seeds) {
    return toCluster(seeds, ClientResources.builder());
  }

  /** The resources get this package's customizer of Netty, and its delays between connections. */
  public static RedisClusterClient toCluster(List<RedisURI> seeds, ClientResources.Builder resources) {
    var client = new ToCluster(build(resources), seeds);
    // A refresh waits for every node that it asks, so it asks only the few that getTopologyRefreshSource names.
    var refresh = ClusterTopologyRefreshOptions.builder().dynamicRefreshSources(false).build();
    client.setOptions(ClusterClientOptions.builder().socketOptions(SOCKETS).topologyRefreshOptions(refresh).build());
    return client;
  }

  /** Opens a connection with MULTI and WATCH, which a cluster's own lacks. Each transaction goes to its keys' owner. */
  public static StatefulRedisConnection<String, String> connectForTransactions(RedisClusterClient client) {
    return connectForTransactions(client, StringCodec.UTF8);
  }

  public static <K, V> StatefulRedisConnection<K, V> connectForTransactions(
      RedisClusterClient client, RedisCodec<K, V> codec) {
    if (!(client instanceof ToCluster cluster)) {
      throw new IllegalArgumentException("make the client with StripewellLettuce.toCluster");
    }
    return cluster.connectForTransactions(codec);
  }

  public static RedisClient toGateway(RedisURI address) {
    return toGateway(address, ClientResources.builder());
  }

  /** The resources get this package's customizer of Netty, and its delays between connections. */
  public static RedisClient toGateway(RedisURI address, ClientResources.Builder resources) {
    var client = new ToGateway(build(resources), address);
    client.setOptions(ClientOptions.builder().socketOptions(SOCKETS).build());
    return client;
  }

  private static ClientResources build(ClientResources.Builder resources) {
    var customizer =
        new NettyCustomizer() {
          @Override
          public void afterChannelInitialized(Channel channel) {
            channel.pipeline().addLast(new LettuceWire());
          }
        };
    var delay = Delay.exponential(Duration.ZERO, Duration.ofMillis(500), 2, TimeUnit.MILLISECONDS);
    return resources.nettyCustomizer(customizer).reconnectDelay(delay).build();
  }

  /** Lettuce has one timeout for handshakes, refreshes and calls. Only the calls keep the application's. */
  private static RedisURI withShortTimeout(RedisURI address) {
    return RedisURI.builder(address).withTimeout(Call.TRY_TIMEOUT).build();
  }

  /** Lettuce would write a batch past the connection's own `dispatch`, and so with no tickets. */
  private static <K, V> List<RedisCommand<K, V, ?>> dispatchEach(
      StatefulConnection<K, V> connection, Collection<? extends RedisCommand<K, V, ?>> commands) {
    return commands.stream().<RedisCommand<K, V, ?>>map(connection::dispatch).toList();
  }

  private static final class ToGateway extends RedisClient {
    private final Issuer issuer = new Issuer();
    private final Duration callTimeout;

    ToGateway(ClientResources resources, RedisURI address) {
      super(resources, withShortTimeout(address));
      callTimeout = address.getTimeout();
    }

    @Override
    protected <K, V> StatefulRedisConnectionImpl<K, V> newStatefulRedisConnection(
        RedisChannelWriter writer, PushHandler pushes, RedisCodec<K, V> codec, Duration timeout) {
      var routes = LettuceSender.Routes.toGateway(issuer, writer);
      return new ToOneServer<>(writer, pushes, codec, callTimeout, getOptions().getJsonParser(), routes);
    }

    @Override
    protected <K, V> StatefulRedisPubSubConnectionImpl<K, V> newStatefulRedisPubSubConnection(
        PubSubEndpoint<K, V> endpoint, RedisChannelWriter writer, RedisCodec<K, V> codec, Duration timeout) {
      var routes = LettuceSender.Routes.toGateway(issuer, writer);
      return new StatefulRedisPubSubConnectionImpl<>(endpoint, writer, codec, callTimeout) {
        private final LettuceSender sender = new LettuceSender(this, routes);

        @Override
        public <T> RedisCommand<K, V, T> dispatch(RedisCommand<K, V, T> command) {
          return sender.isForLibrary(command)
              ? super.dispatch(command)
              : postProcessCommand(sender.take(preProcessCommand(command)));
        }

        @Override
        public Collection<RedisCommand<K, V, ?>> dispatch(Collection<? extends RedisCommand<K, V, ?>> commands) {
          return dispatchEach(this, commands);
        }
      };
    }

    @Override
    public CompletableFuture<Void> shutdownAsync(long quietPeriod, long timeout, TimeUnit unit) {
      var closing = super.shutdownAsync(quietPeriod, timeout, unit);
      return closing.whenComplete((done, error) -> getResources().shutdown(quietPeriod, timeout, unit));
    }
  }

  private static final class ToCluster extends RedisClusterClient {
    private final Issuer issuer = new Issuer();
    private final Duration callTimeout;
    private final AtomicBoolean isRefreshing = new AtomicBoolean();
    private CompletableFuture<RedisChannelWriter> detour;
    private volatile List<RedisURI> knownNodes = List.of();
    private volatile boolean hasRefreshFailed = true;

    ToCluster(ClientResources resources, List<RedisURI> seeds) {
      super(resources, seeds.stream().map(StripewellLettuce::withShortTimeout).toList());
      callTimeout = seeds.get(0).getTimeout();
    }

    @Override
    protected <K, V> StatefulRedisConnectionImpl<K, V> newStatefulRedisConnection(
        RedisChannelWriter writer,
        PushHandler pushes,
        RedisCodec<K, V> codec,
        Duration timeout,
        Supplier<JsonParser> parser) {
      var routes = new LettuceSender.Routes(issuer, this::detour, this::refresh, false);
      return new ToOneServer<>(writer, pushes, codec, callTimeout, parser, routes);
    }

    @Override
    protected <V, K> StatefulRedisClusterConnectionImpl<K, V> newStatefulRedisClusterConnection(
        RedisChannelWriter writer,
        ClusterPushHandler pushes,
        RedisCodec<K, V> codec,
        Duration timeout,
        Supplier<JsonParser> parser) {
      var routes = new LettuceSender.Routes(issuer, () -> writer, this::refresh, false);
      return new StatefulRedisClusterConnectionImpl<>(writer, pushes, codec, callTimeout, parser) {
        private final LettuceSender sender = new LettuceSender(this, routes);

        @Override
        public <T> RedisCommand<K, V, T> dispatch(RedisCommand<K, V, T> command) {
          return sender.isForLibrary(command) ? super.dispatch(command) : sender.take(command);
        }

        @Override
        public Collection<RedisCommand<K, V, ?>> dispatch(Collection<? extends RedisCommand<K, V, ?>> commands) {
          return dispatchEach(this, commands);
        }
      };
    }

    /** A few nodes of the current map, since the seeds may all have been replaced. The seeds are the last resort. */
    @Override
    protected Iterable<RedisURI> getTopologyRefreshSource() {
      var nodes = new ArrayList<>(knownNodes);
      Collections.shuffle(nodes);
      var asked = new ArrayList<>(nodes.subList(0, Math.min(nodes.size(), NODES_PER_REFRESH)));
      if (hasRefreshFailed || asked.isEmpty()) {
        getInitialUris().forEach(asked::add);
      }
      return asked;
    }

    @Override
    protected CompletableFuture<Partitions> loadPartitionsAsync() {
      return super.loadPartitionsAsync()
          .whenComplete(
              (map, error) -> {
                hasRefreshFailed = error != null;
                if (error == null) {
                  knownNodes = map.getPartitions().stream().map(RedisClusterNode::getUri).toList();
                }
              });
    }

    <K, V> StatefulRedisConnection<K, V> connectForTransactions(RedisCodec<K, V> codec) {
      var routed = (RedisChannelHandler<?, ?>) connect(codec);
      var writer = routed.getChannelWriter();
      var routes = new LettuceSender.Routes(issuer, () -> writer, this::refresh, false);
      var connection = new ToOneServer<>(writer, NO_PUSHES, codec, callTimeout, getOptions().getJsonParser(), routes);
      connection.setOptions(getOptions());
      connection.registerCloseables(closeableResources, routed);
      return connection;
    }

    /** The way to a key's owner after a failure on a connection to one node. It is null until it has opened. */
    private synchronized RedisChannelWriter detour() {
      if (detour == null || detour.isCompletedExceptionally()) {
        var opening = connectAsync(ByteArrayCodec.INSTANCE);
        detour = opening.thenApply(it -> ((RedisChannelHandler<?, ?>) it).getChannelWriter());
      }
      return detour.exceptionally(error -> null).getNow(null);
    }

    private void refresh() {
      if (isRefreshing.compareAndSet(false, true)) {
        var later = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
        refreshPartitionsAsync().whenCompleteAsync((done, error) -> isRefreshing.set(false), later);
      }
    }

    @Override
    public CompletableFuture<Void> shutdownAsync(long quietPeriod, long timeout, TimeUnit unit) {
      var closing = super.shutdownAsync(quietPeriod, timeout, unit);
      return closing.whenComplete((done, error) -> getResources().shutdown(quietPeriod, timeout, unit));
    }
  }

  private static final class ToOneServer<K, V> extends StatefulRedisConnectionImpl<K, V> {
    private final LettuceSender sender;

    ToOneServer(
        RedisChannelWriter writer,
        PushHandler pushes,
        RedisCodec<K, V> codec,
        Duration timeout,
        Supplier<JsonParser> parser,
        LettuceSender.Routes routes) {
      super(writer, pushes, codec, timeout, parser);
      sender = new LettuceSender(this, routes);
    }

    @Override
    public <T> RedisCommand<K, V, T> dispatch(RedisCommand<K, V, T> command) {
      return sender.isForLibrary(command)
          ? super.dispatch(command)
          : postProcessCommand(sender.take(preProcessCommand(command)));
    }

    @Override
    public Collection<RedisCommand<K, V, ?>> dispatch(Collection<? extends RedisCommand<K, V, ?>> commands) {
      return dispatchEach(this, commands);
    }
  }
}

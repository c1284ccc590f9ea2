import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.api.sync.RedisStringCommands;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.event.command.CommandListener;
import io.lettuce.core.event.command.CommandStartedEvent;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.CommandHandler;
import io.lettuce.core.protocol.CommandWrapper;
import io.lettuce.core.protocol.RedisCommand;
import io.lettuce.core.protocol.TransactionalCommand;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lettuce, set up to recover quickly and to send no write twice. See docs/develop.md. */
public class WithLettuce {
  /**
   * Fails the commands that a closed connection leaves unanswered, which Lettuce would send again. If a WATCH or a
   * MULTI was open, a plain connection stays closed, or the rest of the transaction would run without it.
   */
  static class SendOnce implements NettyCustomizer {
    @Override
    public void afterChannelInitialized(Channel channel) {
      var handler = channel.pipeline().get(CommandHandler.class);
      var transaction = new OpenTransaction();
      var error = new RedisException("UNCERTAIN the connection has closed");
      channel.pipeline().addLast(transaction);
      channel
          .closeFuture()
          .addListener(
              closed -> {
                var unanswered = List.copyOf(handler.getStack());
                unanswered.forEach(it -> it.completeExceptionally(error));
                // A cluster's connection would never replace its closed connection to one node.
                var isOfCluster = handler.getEndpoint().getClass().getName().contains(".cluster.");
                if (transaction.isOpen
                    && !isOfCluster
                    && handler.getEndpoint() instanceof RedisChannelWriter writer) {
                  writer.closeAsync();
                }
              });
    }
  }

  /** Also fails the rest of a MULTI that began on an earlier connection, which would run as plain commands. */
  static class OpenTransaction extends ChannelOutboundHandlerAdapter {
    boolean isOpen;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      for (var it : message instanceof Collection<?> batch ? batch : List.of(message)) {
        if (it instanceof RedisCommand<?, ?, ?> command) {
          follow(command);
        }
      }
      context.write(message, promise);
    }

    void follow(RedisCommand<?, ?, ?> command) {
      var name = command.getType().toString();
      var isQueued = CommandWrapper.unwrap(command, TransactionalCommand.class) != null;
      if (name.equals("EXEC") || name.equals("DISCARD") || (name.equals("UNWATCH") && !isQueued)) {
        isOpen = false;
      } else if (name.equals("MULTI") || (name.equals("WATCH") && !isQueued)) {
        isOpen = true;
      } else if (isQueued && !isOpen) {
        // Lettuce sends no command that has failed.
        command.completeExceptionally(new RedisException("the connection that had the MULTI has closed"));
      }
    }
  }

  static final ClientResources SEND_ONCE =
      ClientResources.builder().nettyCustomizer(new SendOnce()).build();

  /** How often the map is fetched while no call fails. Make it 30 s in a large cluster. */
  static final Duration REFRESH_PERIOD =
      Duration.ofSeconds(Long.parseLong(System.getenv().getOrDefault("REFRESH_SECONDS", "1")));

  // Lettuce 7 has the adaptive triggers by default, and Lettuce 6 needs them enabled.
  @SuppressWarnings("deprecation")
  static RedisClusterClient toCluster(String[] addresses) {
    var seeds = Arrays.stream(addresses).map(at -> RedisURI.create("redis://" + at + "?timeout=1s"));
    var client = RedisClusterClient.create(SEND_ONCE, seeds.toList());
    var refresh =
        ClusterTopologyRefreshOptions.builder()
            .enablePeriodicRefresh(REFRESH_PERIOD)
            .enableAllAdaptiveRefreshTriggers()
            .adaptiveRefreshTriggersTimeout(Duration.ofSeconds(1))
            .dynamicRefreshSources(false);
    client.setOptions(
        ClusterClientOptions.builder()
            .socketOptions(SocketOptions.builder().connectTimeout(Duration.ofSeconds(1)).build())
            .topologyRefreshOptions(refresh.build())
            .build());
    client.addListener(new RefreshOnTimeout(client));
    return client;
  }

  /** A silent node sets off none of Lettuce's own triggers. */
  record RefreshOnTimeout(RedisClusterClient client, AtomicBoolean isRefreshing) implements CommandListener {
    RefreshOnTimeout(RedisClusterClient client) {
      this(client, new AtomicBoolean());
    }

    @Override
    public void commandStarted(CommandStartedEvent event) {
      AsyncCommand<?, ?, ?> call = CommandWrapper.unwrap(event.getCommand(), AsyncCommand.class);
      if (call != null) {
        call.whenComplete((reply, error) -> check(error));
      }
    }

    void check(Throwable error) {
      // The synchronous API cancels a command that has timed out.
      var isTimeout = error instanceof RedisCommandTimeoutException || error instanceof CancellationException;
      if (isTimeout && !isRefreshing.getAndSet(true)) {
        client.refreshPartitionsAsync().whenComplete((done, failure) -> isRefreshing.set(false));
      }
    }
  }

  static RedisClient toGateway(String address) {
    return RedisClient.create(SEND_ONCE, "redis://" + address + "?timeout=5s");
  }

  public static void main(String[] words) {
    if (words[0].equals("--gateway")) {
      try (var client = toGateway(words[1])) {
        serve(client.connect().sync());
      }
    } else if (words[0].equals("--owner-of")) {
      try (var client = toCluster(Arrays.copyOfRange(words, 2, words.length))) {
        var owner = client.getPartitions().getPartitionBySlot(SlotHash.getSlot(words[1])).getUri();
        serve(client.connect().getConnection(owner.getHost(), owner.getPort()).sync());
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
        System.out.println(
            switch (words[0]) {
              case "WATCH" -> ((RedisCommands<String, String>) store).watch(words[1]);
              case "MULTI" -> ((RedisCommands<String, String>) store).multi();
              case "EXEC" -> ((RedisCommands<String, String>) store).exec();
              default -> words.length > 1 ? store.set(words[0], words[1]) : store.get(words[0]);
            });
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error);
      }
    }
  }
}

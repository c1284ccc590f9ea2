import io.lettuce.core.CredentialsProvider;
import io.lettuce.core.RedisCredentials;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.NestedMultiOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.DefaultRedisCredentials;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.UnifiedJedis;

/** The player's moves and settings for clients/packages/tests. */
final class Scenes {
  private static final boolean HAS_LOGIN = System.getenv("LOGIN") != null;
  private static final Map<String, Integer> KEY_POSITIONS = Map.of("EVAL", 3, "XREADGROUP", 5);
  private static volatile String user = "blue";

  private Scenes() {}

  static List<?> rotate() {
    user = "green";
    return List.of();
  }

  static JedisClientConfig jedisConfig() {
    var config = DefaultJedisClientConfig.builder();
    if (HAS_LOGIN) {
      config.credentialsProvider(() -> new DefaultRedisCredentials(user, "secret"));
    }
    if (System.getenv("TIMEOUT_SECONDS") != null) {
      config.socketTimeoutMillis(1000 * Integer.parseInt(System.getenv("TIMEOUT_SECONDS")));
    }
    return config.build();
  }

  static ConnectionPoolConfig jedisPool() {
    var pool = new ConnectionPoolConfig();
    if (System.getenv("POOL_SIZE") != null) {
      pool.setMaxTotal(Integer.parseInt(System.getenv("POOL_SIZE")));
      pool.setMaxWait(Duration.ofMillis(50));
    }
    return pool;
  }

  static RedisURI lettuceAddress(String address) {
    var uri = RedisURI.create("redis://" + address);
    if (HAS_LOGIN) {
      uri.setCredentialsProvider(CredentialsProvider.from(() -> RedisCredentials.just(user, "secret")));
    }
    return uri;
  }

  private static List<String[]> commandsOf(String text) {
    return Arrays.stream(text.split(";")).map(command -> command.split(",")).toList();
  }

  private static String shown(Supplier<?> outcome) {
    try {
      var reply = outcome.get();
      if (reply instanceof byte[] bytes) {
        return new String(bytes);
      }
      return reply instanceof String || reply instanceof Long ? reply.toString() : "*";
    } catch (RuntimeException error) {
      return "!" + error.getMessage();
    }
  }

  private static CommandArguments jedisArguments(String[] words) {
    var arguments = new CommandArguments(Protocol.Command.valueOf(words[0]));
    Arrays.stream(words).skip(1).forEach(arguments::add);
    return arguments;
  }

  static List<String> send(UnifiedJedis client, String text) {
    var commands = commandsOf(text.replace("AWAIT;", "")).stream().map(Scenes::jedisArguments).toList();
    if (commands.size() == 1) {
      return List.of(shown(() -> client.executeCommand(commands.get(0))));
    }
    try (var pipeline = client.pipelined()) {
      var responses = commands.stream().map(pipeline::sendCommand).toList();
      pipeline.sync();
      return List.of(String.join("|", responses.stream().map(Scenes::shown).toList()));
    }
  }

  static List<?> transact(UnifiedJedis client, String text, String watched) {
    try (var transaction = client.transaction(false)) {
      transaction.watch(watched);
      transaction.get(watched);
      transaction.get("{farther}rate");
      transaction.multi();
      commandsOf(text).forEach(words -> transaction.sendCommand(jedisArguments(words)));
      return transaction.exec() == null ? null : List.of();
    }
  }

  private static CommandArgs<String, String> lettuceArguments(String[] words) {
    var arguments = new CommandArgs<>(StringCodec.UTF8);
    for (var position = 1; position < words.length; position++) {
      if (position == KEY_POSITIONS.getOrDefault(words[0], 1)) {
        arguments.addKey(words[position]);
      } else {
        arguments.addValue(words[position]);
      }
    }
    return arguments;
  }

  static List<String> send(RedisClusterAsyncCommands<String, String> client, String text, int milliseconds) {
    var futures = new ArrayList<RedisFuture<List<Object>>>();
    for (var words : commandsOf(text)) {
      if (words[0].equals("AWAIT")) {
        Player.await(futures.get(0));
        continue;
      }
      var output = new NestedMultiOutput<>(StringCodec.UTF8);
      var future = client.dispatch(CommandType.valueOf(words[0]), output, lettuceArguments(words));
      if (milliseconds > 0) {
        future.toCompletableFuture().completeOnTimeout(null, milliseconds, TimeUnit.MILLISECONDS);
      }
      futures.add(future);
    }
    return List.of(String.join("|", futures.stream().map(it -> shown(() -> onlyPartOf(Player.await(it)))).toList()));
  }

  /** The output makes a list of any reply. */
  private static Object onlyPartOf(List<Object> reply) {
    return reply != null && reply.size() == 1 ? reply.get(0) : reply;
  }

  static List<?> transact(RedisCommands<String, String> client, String text, String watched) {
    client.watch(watched);
    client.get(watched);
    client.get("{farther}rate");
    client.multi();
    for (var words : commandsOf(text)) {
      var output = new NestedMultiOutput<>(StringCodec.UTF8);
      client.dispatch(CommandType.valueOf(words[0]), output, lettuceArguments(words));
    }
    return client.exec().wasDiscarded() ? null : List.of();
  }
}

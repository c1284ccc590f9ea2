import io.lettuce.core.LMPopArgs;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisNoScriptException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.args.ListDirection;
import redis.clients.jedis.exceptions.JedisNoScriptException;
import stripewell.StripewellJedis;
import stripewell.StripewellLettuce;
import stripewell.UncertainException;

/**
 * The application of crates/stripewell/tests/real/exactly_once, and of clients/packages/tests. The protocol is in
 * player.rs and table.py there.
 *
 * <pre>Player jedis|lettuce nodes|gateway|plain ADDRESS...</pre>
 */
public class Player {
  static final String PURCHASE = "redis.call('DECRBY', KEYS[2], 60) return redis.call('INCR', KEYS[1])";
  static final String KEYLESS = "return redis.call('INCR', ARGV[1])";
  static final String PURCHASE_HASH = io.lettuce.core.codec.Base16.digest(PURCHASE.getBytes());

  // Lettuce logs each new connection. The field keeps the level from being collected.
  static final Logger LOG = Logger.getLogger("io");

  interface Game {
    /** Returns null for a conflict. */
    List<?> play(String caller, String move, String own, String shared);
  }

  public static void main(String[] words) {
    LOG.setLevel(Level.SEVERE);
    var addresses = Arrays.asList(words).subList(2, words.length);
    var game = words[0].equals("jedis") ? withJedis(words[1], addresses) : withLettuce(words[1], addresses);
    var threads = Executors.newCachedThreadPool();
    for (var lines = new BufferedReader(new InputStreamReader(System.in)).lines().iterator(); lines.hasNext(); ) {
      var line = lines.next().split(" ");
      threads.execute(() -> System.out.println(line[0] + " " + answer(game, line)));
    }
    System.exit(0);
  }

  static String answer(Game game, String[] line) {
    try {
      var values = game.play(line[0], line[1], line[2], line[3]);
      return values == null ? "conflict" : "ok " + String.join(" ", values.stream().map(Object::toString).toList());
    } catch (UncertainException error) {
      return "uncertain " + error.getMessage();
    } catch (RuntimeException error) {
      return "error " + error.getMessage() + " (" + error.getClass() + ")";
    }
  }

  static long after(String seen) {
    return seen == null ? 1 : Long.parseLong(seen) + 1;
  }

  static Game withJedis(String mode, List<String> addresses) {
    var first = HostAndPort.from(addresses.get(0));
    var seeds = addresses.stream().map(HostAndPort::from).collect(Collectors.toSet());
    UnifiedJedis client =
        switch (mode) {
          case "nodes" -> StripewellJedis.toCluster(seeds, Scenes.jedisConfig(), Scenes.jedisPool());
          case "gateway" -> StripewellJedis.toGateway(first, Scenes.jedisConfig(), Scenes.jedisPool());
          default -> redis.clients.jedis.RedisClient.create(first);
        };
    return (caller, move, own, shared) -> {
      switch (move) {
        case "send":
          return Scenes.send(client, own);
        case "transact":
          return Scenes.transact(client, own, shared);
        case "rotate":
          return Scenes.rotate();
        case "count", "aside":
          return List.of(client.incr(own));
        case "buy":
          try {
            return List.of(client.evalsha(PURCHASE_HASH, 2, own, own + ":gold"));
          } catch (JedisNoScriptException missing) {
            return List.of(client.eval(PURCHASE, 2, own, own + ":gold"));
          }
        case "pop":
          return List.of(client.blpop(0, own).get(1));
        case "pipeline":
          try (var pipeline = client.pipelined()) {
            var responses = List.of(pipeline.incr(own), pipeline.incr(own));
            pipeline.sync();
            return responses.stream().map(it -> it.get()).toList();
          }
        case "run":
          try (var pipeline = client.pipelined()) {
            var responses = Stream.generate(() -> pipeline.incr(own)).limit(8).toList();
            pipeline.sync();
            return responses.stream().map(it -> it.get()).toList();
          }
        case "keyless":
          return List.of(client.eval(KEYLESS, 0, own));
        case "drain":
          try (var pipeline = client.pipelined()) {
            var length = pipeline.llen(own);
            pipeline.lmpop(ListDirection.LEFT, own);
            pipeline.sync();
            return List.of(length.get());
          }
        case "peek":
          try (var pipeline = client.pipelined()) {
            var seen = pipeline.get(own);
            var count = pipeline.incr(own);
            pipeline.sync();
            return List.of(after(seen.get()) - 1, count.get());
          }
        case "multi":
          try (var transaction = client.multi()) {
            transaction.incr(own);
            transaction.incr(own);
            return transaction.exec();
          }
        default:
          try (var transaction = client.transaction(false)) {
            transaction.watch(shared);
            var next = after(client.get(shared));
            transaction.multi();
            transaction.set(shared, Long.toString(next));
            transaction.incr(own);
            var replies = transaction.exec();
            return replies == null ? null : List.of(replies.get(1), next);
          }
      }
    };
  }

  static Game withLettuce(String mode, List<String> addresses) {
    var seeds = addresses.stream().map(Scenes::lettuceAddress).toList();
    if (mode.equals("nodes")) {
      var client = StripewellLettuce.toCluster(seeds);
      var common = client.connect();
      Supplier<RedisCommands<String, String>> aside = () -> client.connectPubSub().sync();
      return withLettuce(common.sync(), common.async(), () -> StripewellLettuce.connectForTransactions(client), aside);
    }
    var client = mode.equals("gateway") ? StripewellLettuce.toGateway(seeds.get(0)) : RedisClient.create(seeds.get(0));
    var common = client.connect();
    return withLettuce(common.sync(), common.async(), client::connect, () -> client.connectPubSub().sync());
  }

  static Game withLettuce(
      RedisClusterCommands<String, String> sync,
      RedisClusterAsyncCommands<String, String> async,
      Supplier<StatefulRedisConnection<String, String>> connect,
      Supplier<RedisCommands<String, String>> aside) {
    // Each caller has a connection to itself for its transactions.
    var connections = new ConcurrentHashMap<String, StatefulRedisConnection<String, String>>();
    return (caller, move, own, shared) -> {
      switch (move) {
        case "send":
          return Scenes.send(async, own, Integer.parseInt(shared));
        case "transact":
          return Scenes.transact(connect.get().sync(), own, shared);
        case "rotate":
          return Scenes.rotate();
        case "aside":
          return List.of(aside.get().incr(own));
        case "count":
          return List.of(sync.incr(own));
        case "buy":
          try {
            return List.of(sync.<Long>evalsha(PURCHASE_HASH, ScriptOutputType.INTEGER, own, own + ":gold"));
          } catch (RedisNoScriptException missing) {
            return List.of(sync.<Long>eval(PURCHASE, ScriptOutputType.INTEGER, own, own + ":gold"));
          }
        case "pop":
          return List.of(sync.blpop(0, own).getValue());
        case "delete":
          return List.of(sync.del(own, shared));
        case "pipeline":
          var futures = List.of(async.incr(own), async.incr(own));
          return futures.stream().map(Player::await).toList();
        case "run":
          return Stream.generate(() -> async.incr(own)).limit(8).toList().stream().map(Player::await).toList();
        case "overwrite":
          var first = async.set(own, "first");
          return List.of(await(async.set(own, "second")), await(first));
        case "keyless":
          return List.of(sync.<Long>eval(KEYLESS, ScriptOutputType.INTEGER, new String[0], own));
        case "drain":
          var length = async.llen(own);
          await(async.lmpop(LMPopArgs.Builder.left(), own));
          return List.of(await(length));
        case "peek":
          var seen = async.get(own);
          var count = async.incr(own);
          return List.of(after(await(seen)) - 1, await(count));
        default:
          var connection = connections.computeIfAbsent(caller, it -> connect.get());
          return transact(connection.sync(), own, move.equals("watch") ? shared : null);
      }
    };
  }

  static <T> T await(RedisFuture<T> future) {
    try {
      return future.toCompletableFuture().join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  static List<?> transact(RedisCommands<String, String> commands, String own, String watched) {
    var next = 0L;
    if (watched != null) {
      commands.watch(watched);
      next = after(commands.get(watched));
    }
    commands.multi();
    if (watched != null) {
      commands.set(watched, Long.toString(next));
    } else {
      commands.incr(own);
    }
    commands.incr(own);
    var result = commands.exec();
    if (result.wasDiscarded()) {
      return null;
    }
    return watched != null ? List.of(result.<Long>get(1), next) : result.stream().toList();
  }
}

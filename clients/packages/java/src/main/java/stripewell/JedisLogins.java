package stripewell;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.function.Supplier;
import redis.clients.jedis.DefaultRedisCredentials;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.RedisCredentials;
import redis.clients.jedis.RedisCredentialsProvider;

/**
 * Keeps a repeat from running as another user than its first try, since a receipt belongs to its user. Once a client's
 * connections have had two users, no try's user is known.
 */
final class JedisLogins {
  /** The application's configuration, but for its provider of credentials, which asks here. */
  final JedisClientConfig config;

  private RedisCredentials latest;
  private boolean hasChanged;
  private int repeating;

  JedisLogins(JedisClientConfig own) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            method.getName().equals("getCredentialsProvider")
                ? watch(own.getCredentialsProvider())
                : method.invoke(own, arguments);
    var type = JedisClientConfig.class;
    config = type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private Supplier<RedisCredentials> watch(Supplier<RedisCredentials> source) {
    if (source instanceof RedisCredentialsProvider provider) {
      return () -> {
        try {
          provider.prepare();
          return admit(provider.get());
        } finally {
          provider.cleanUp();
        }
      };
    }
    return source == null ? null : () -> admit(source.get());
  }

  /** A new user waits until the repeats that are under way have ended. */
  private synchronized RedisCredentials admit(RedisCredentials offered) {
    if (offered == null) {
      return null;
    }
    var isOther = latest != null && !Objects.equals(latest.getUser(), offered.getUser());
    if (!isOther || repeating == 0) {
      hasChanged |= isOther;
      // A provider may wipe its password when it cleans up.
      var password = offered.getPassword() == null ? null : offered.getPassword().clone();
      latest = new DefaultRedisCredentials(offered.getUser(), password);
    }
    return latest;
  }

  /** Notes a login of the application's own, which changes the user of one connection and of no other. */
  synchronized void note(String user) {
    hasChanged |= !user.equals(latest == null ? "default" : Objects.requireNonNullElse(latest.getUser(), "default"));
  }

  /** Tells whether a write that may have run can be sent again. */
  synchronized boolean beginRepeats() {
    repeating++;
    return !hasChanged;
  }

  synchronized void endRepeats() {
    repeating--;
  }
}

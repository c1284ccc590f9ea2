package stripewell;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The words of a command, and what they say of its keys and its wait. */
record Words(List<byte[]> all, String name) {
  // These have no key, and so no receipt. Neither has a command with no argument, or one that subscribes.
  private static final Set<String> KEYLESS =
      setOf(
          """
          acl auth client cluster clusterscan command config debug echo flushall flushdb function hello info keys
          latency memory once ping publish spublish pubsub scan script select slowlog stripewell wait
          """);
  // Of those, these neither change nor show any key, so a later command may pass them.
  private static final Set<String> PASSABLE = setOf("publish spublish ping echo time");
  private static final Set<String> KEY_IS_SECOND =
      setOf("object xinfo xgroup bitop lmpop zmpop zunion zinter zdiff sintercard zintercard");
  private static final Set<String> MANY_KEYS = setOf("mget mset del unlink exists touch");
  private static final Set<String> SCRIPTS = setOf("eval eval_ro evalsha evalsha_ro fcall fcall_ro");

  // These leave no receipt, so a repeat reads again.
  private static final Set<String> READS =
      setOf(
          """
          bitcount bitfield_ro bitpos dump eval_ro evalsha_ro exists expiretime get getbit getrange hexists
          hexpiretime hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals lcs
          lindex llen lpos lrange mget object pexpiretime pfcount pttl scard sdiff sinter sintercard sismember
          smembers smismember sort_ro srandmember sscan strlen substr sunion touch ttl type xinfo xlen xpending
          xrange xread xrevrange zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange
          zrangebylex zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion
          """);

  Words(List<byte[]> all) {
    this(all, new String(all.get(0), ISO_8859_1).toLowerCase(Locale.ROOT));
  }

  private static Set<String> setOf(String names) {
    return Set.of(names.split("\\s+"));
  }

  static byte[] bytesOf(String text) {
    return text.getBytes(ISO_8859_1);
  }

  /** Whether it can have a receipt. */
  boolean hasTicket() {
    return all.size() > 1 && !KEYLESS.contains(name) && !name.endsWith("subscribe");
  }

  boolean isPassable() {
    return PASSABLE.contains(name);
  }

  boolean isScript() {
    return SCRIPTS.contains(name);
  }

  boolean isRead() {
    return READS.contains(name) || name.equals("watch");
  }

  /** The first key by its hash tag, or a key of each tag if a gateway may divide the command. */
  Map<String, byte[]> keys() {
    if (!hasTicket()) {
      return Map.of();
    }
    if (MANY_KEYS.contains(name)) {
      var keys = new LinkedHashMap<String, byte[]>();
      for (var position = 1; position < all.size(); position += name.equals("mset") ? 2 : 1) {
        keys.put(tagAt(position), all.get(position));
      }
      return keys;
    }
    var position = KEY_IS_SECOND.contains(name) ? 2 : 1;
    if (isScript() || name.equals("blmpop") || name.equals("bzmpop")) {
      position = all.size() > 3 && !text(2).equals("0") ? 3 : all.size();
    } else if (name.startsWith("xread")) {
      position = streamsAt() + 1;
    }
    return position < all.size() ? Map.of(tagAt(position), all.get(position)) : Map.of();
  }

  /** The user that it logs in as, or null if it is no login. */
  String user() {
    if (name.equals("auth")) {
      return all.size() == 3 ? text(1) : "default";
    }
    for (var position = 2; name.equals("hello") && position < all.size() - 2; position++) {
      if (text(position).equalsIgnoreCase("auth")) {
        return text(position + 1);
      }
    }
    return null;
  }

  long bytes() {
    return all.stream().mapToLong(word -> word.length).sum();
  }

  private String tagAt(int position) {
    var key = text(position);
    var start = key.indexOf('{') + 1;
    var end = key.indexOf('}', start);
    return start > 0 && end > start ? key.substring(start, end) : key;
  }

  /** Returns 0 if the word is not there. */
  private int streamsAt() {
    for (var position = name.equals("xreadgroup") ? 4 : 1; position < all.size(); position++) {
      if (text(position).equalsIgnoreCase("streams")) {
        return position;
      }
    }
    return 0;
  }

  /** How long the server may block before it answers, which is infinite for a timeout of 0. */
  double blocksForMillis() {
    try {
      return switch (name) {
        case "blpop", "brpop", "brpoplpush", "blmove", "bzpopmin", "bzpopmax" -> timeoutAt(all.size() - 1) * 1000;
        case "blmpop", "bzmpop" -> timeoutAt(1) * 1000;
        case "xread", "xreadgroup" -> streamTimeout();
        default -> 0;
      };
    } catch (NumberFormatException | IndexOutOfBoundsException malformed) {
      // The server refuses it at once.
      return 0;
    }
  }

  private double streamTimeout() {
    for (var position = streamsAt() - 2; position > 0; position--) {
      if (text(position).equalsIgnoreCase("block")) {
        return timeoutAt(position + 1);
      }
    }
    return 0;
  }

  private double timeoutAt(int position) {
    var timeout = Double.parseDouble(text(position));
    return timeout == 0 ? Double.POSITIVE_INFINITY : Math.max(timeout, 0);
  }

  String text(int position) {
    return new String(all.get(position), ISO_8859_1);
  }
}

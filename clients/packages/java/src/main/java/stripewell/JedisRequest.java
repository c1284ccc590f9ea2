package stripewell;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.StreamSupport;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.args.Rawable;
import redis.clients.jedis.exceptions.JedisAskDataException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisRedirectionException;
import redis.clients.jedis.util.JedisClusterCRC16;

/** One command, or a transaction from its MULTI to its EXEC. The last command has the ticket. */
final class JedisRequest {
  private static final int TICKET_BYTES = 80;

  final Call call;
  int slot;

  /** The node that the last reply has named, or null. */
  HostAndPort redirection;

  private final List<Words> commands;
  private boolean isAsked;
  private Object reply;

  JedisRequest(CommandArguments arguments) {
    var words = wordsOf(arguments);
    commands = List.of(words);
    call = new Call(words);
    slot = arguments.getKeyHashSlots().stream().findAny().orElseGet(() -> slotOf(call.key()));
  }

  JedisRequest(List<CommandObject<?>> queued, List<JedisRequest> watches) {
    commands = new ArrayList<>();
    commands.add(wordsOf(new CommandArguments(Protocol.Command.MULTI)));
    queued.forEach(command -> commands.add(wordsOf(command.getArguments())));
    commands.add(wordsOf(new CommandArguments(Protocol.Command.EXEC)));
    call = new Call(commands, watches.stream().map(watch -> watch.call).toList());
    var slots = queued.stream().flatMap(command -> command.getArguments().getKeyHashSlots().stream());
    slot = watches.isEmpty() ? slots.findFirst().orElseGet(() -> slotOf(call.key())) : watches.get(0).slot;
  }

  JedisRequest(Issuer.Left left) {
    commands = List.of(Call.standInAt(left.key()));
    call = new Call(left);
    slot = slotOf(left.key());
  }

  private static Words wordsOf(CommandArguments arguments) {
    return new Words(StreamSupport.stream(arguments.spliterator(), false).map(Rawable::getRaw).toList());
  }

  private static int slotOf(byte[] key) {
    return key == null ? 0 : JedisClusterCRC16.getSlot(key);
  }

  /** About how much a try sends. */
  long bytes() {
    return commands.stream().mapToLong(words -> words.bytes() + 16L * words.all().size()).sum() + TICKET_BYTES;
  }

  void noteLogins(JedisLogins logins) {
    if (call.phase != Call.Phase.NO_BARRIER) {
      commands.stream().map(Words::user).filter(Objects::nonNull).forEach(logins::note);
    }
  }

  String name() {
    return last().name();
  }

  private Words last() {
    return commands.get(commands.size() - 1);
  }

  /** The stand-in takes the place of a whole transaction. */
  private List<Words> onWire() {
    return call.isSettling ? List.of(last()) : commands;
  }

  void send(Connection connection) {
    if (isAsked) {
      connection.sendCommand(Protocol.Command.ASKING);
    }
    for (var words : onWire()) {
      var wire = words == last() ? call.wrap(words) : words.all();
      connection.sendCommand(() -> wire.get(0), wire.subList(1, wire.size()).toArray(byte[][]::new));
    }
  }

  void receive(Connection connection) {
    var usualTimeout = connection.getSoTimeout();
    var blocksFor = call.tryBlocksForMillis();
    if (blocksFor > 0) {
      var limit = blocksFor + usualTimeout;
      connection.setSoTimeout(usualTimeout == 0 || limit > Integer.MAX_VALUE ? 0 : (int) limit);
    }
    var replies = connection.getMany(onWire().size() + (isAsked ? 1 : 0));
    if (blocksFor > 0) {
      connection.setSoTimeout(usualTimeout);
    }
    reply = replies.get(replies.size() - 1);
    // A transaction that was discarded has the reason in the reply to one of its commands.
    if (reply instanceof JedisDataException error && error.getMessage().startsWith("EXECABORT")) {
      reply = replies.stream().filter(JedisDataException.class::isInstance).findFirst().orElseThrow();
    }
    isAsked = reply instanceof JedisAskDataException;
    redirection = reply instanceof JedisRedirectionException moved ? moved.getTargetNode() : null;
    // A script that names no key learns its slot from a redirection.
    slot = reply instanceof JedisRedirectionException moved ? moved.getSlot() : slot;
    call.replied(reply instanceof JedisDataException error ? error : null);
  }

  void fail(RuntimeException cause, boolean wasSent, boolean isPassing) {
    isAsked = false;
    redirection = null;
    call.failed(cause, wasSent, isPassing);
  }

  /** Returns the reply as Jedis has parsed it, or throws the error. */
  Object result() {
    var failure = call.failure(JedisDataException::new);
    if (failure != null) {
      throw failure;
    }
    return reply;
  }
}

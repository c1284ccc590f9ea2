package stripewell;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.executors.CommandExecutor;
import redis.clients.jedis.util.IOUtils;

/** Sends Jedis's requests, and sends them again until each has ended. */
final class JedisSender implements CommandExecutor {
  /** The connection that has a transaction's watches. It is null if there is none, or if it was lost. */
  static final class Pin {
    Connection connection;
    HostAndPort address;

    /** Closes the connection, and with it the watches. */
    void drop() {
      if (connection != null) {
        connection.setBroken();
        IOUtils.closeQuietly(connection);
        connection = null;
      }
    }
  }

  final JedisServers servers;
  private final Issuer issuer = new Issuer();
  private volatile boolean isClosed;

  JedisSender(JedisServers servers) {
    this.servers = servers;
  }

  @Override
  public <T> T executeCommand(CommandObject<T> command) {
    return execute(command, null);
  }

  <T> T execute(CommandObject<T> command, Pin pin) {
    var request = new JedisRequest(command.getArguments());
    // A message has no ticket either, but Jedis would send it twice.
    if (request.call.tag == null && !request.name().endsWith("publish")) {
      return servers.library.executeCommand(command);
    }
    run(List.of(request), pin);
    return command.getBuilder().build(request.result());
  }

  @Override
  public void close() {
    isClosed = true;
    IOUtils.closeQuietly(servers.library);
  }

  /** With a pin, the connection that answers stays borrowed there. */
  void run(List<JedisRequest> requests, Pin pin) {
    checkClock();
    for (var stage : stagesOf(requests)) {
      runStage(stage, pin);
      if (stage.stream().anyMatch(request -> request.call.isPending())) {
        return;
      }
    }
  }

  /** A read that is sent again must not see a later write of its pipeline. So such a write goes in a later stage. */
  private static List<List<JedisRequest>> stagesOf(List<JedisRequest> requests) {
    var stages = new ArrayList<List<JedisRequest>>(List.of(new ArrayList<>()));
    var isAnyWide = requests.stream().anyMatch(request -> request.call.isWide);
    var latest = new HashMap<String, Integer>();
    var isReading = new HashMap<String, Boolean>();
    var floor = 0;
    var wasBarrier = requests.get(0).call.isBarrier;
    for (var request : requests) {
      // Nothing passes a command with no key, such as FLUSHALL, so it shares no stage with keys.
      if (request.call.isBarrier != wasBarrier) {
        floor = stages.size();
      }
      wasBarrier = request.call.isBarrier;
      var tag = isAnyWide ? "" : request.call.tag;
      var stage = Math.max(stages.size() - 1, floor);
      if (request.call.tag != null) {
        var followsRead = isReading.getOrDefault(tag, false) && !request.call.isRead;
        stage = Math.max(latest.getOrDefault(tag, 0) + (followsRead ? 1 : 0), floor);
        latest.put(tag, stage);
        isReading.put(tag, request.call.isRead);
      }
      if (stage == stages.size()) {
        stages.add(new ArrayList<>());
      }
      stages.get(stage).add(request);
    }
    return stages;
  }

  private void runStage(List<JedisRequest> requests, Pin pin) {
    var calls = requests.stream().map(request -> request.call).toList();
    try {
      for (var pending = requests; !pending.isEmpty(); ) {
        pending.forEach(request -> issuer.prepare(request.call));
        var failed = tryOnce(pending, pin);
        Call.endOvertaken(calls);
        pending = pending.stream().filter(request -> request.call.isPending()).toList();
        if (pending.isEmpty() || !sleep(pending.stream().mapToLong(it -> it.call.nextPause()).min().orElseThrow())) {
          return;
        }
        servers.refresh(failed);
      }
    } finally {
      calls.forEach(issuer::end);
    }
  }

  /** Tells whether to go on. */
  private boolean sleep(long millis) {
    try {
      Thread.sleep(Math.max(millis, 0));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return false;
    }
    return millis >= 0 && !isClosed;
  }

  private void checkClock() {
    if (!issuer.wantsClock()) {
      return;
    }
    try {
      var time = new CommandObject<>(new CommandArguments(Protocol.Command.TIME), BuilderFactory.STRING_LIST);
      var parts = servers.library.executeCommand(time);
      issuer.noteClock(Long.parseLong(parts.get(0)), Long.parseLong(parts.get(1)));
    } catch (JedisException failure) {
      issuer.noteClockFailure();
    }
  }

  /** Sends to every node before it reads from any. Returns a node that has failed, or null. */
  private HostAndPort tryOnce(List<JedisRequest> requests, Pin pin) {
    // Threads borrow in one order, so that none waits for a pool while it keeps another thread from its own.
    var exchanges = new TreeMap<HostAndPort, Exchange>(Comparator.comparing(HostAndPort::toString));
    for (var request : requests) {
      var address = request.redirection != null ? request.redirection : servers.ownerOf(request.slot);
      if (address == null) {
        request.fail(new JedisConnectionException("slot " + request.slot + " has no owner"), false, true);
      } else {
        exchanges.computeIfAbsent(address, it -> new Exchange(it, pin)).requests.add(request);
      }
    }
    try {
      exchanges.values().forEach(Exchange::send);
      exchanges.values().forEach(Exchange::receive);
    } finally {
      exchanges.values().forEach(Exchange::end);
    }
    return exchanges.values().stream().filter(it -> it.hasFailed).map(it -> it.address).findAny().orElse(null);
  }

  /** The share of one node in a try. */
  private final class Exchange {
    final HostAndPort address;
    final Pin pin;
    final List<JedisRequest> requests = new ArrayList<>();
    Connection connection;
    int answered;
    boolean hasFailed;

    Exchange(HostAndPort address, Pin pin) {
      this.address = address;
      this.pin = pin;
    }

    void send() {
      try {
        if (pin != null && address.equals(pin.address) && pin.connection != null) {
          connection = pin.connection;
          pin.connection = null;
        } else {
          if (pin != null) {
            pin.drop();
          }
          connection = servers.borrow(address);
        }
        requests.forEach(request -> request.send(connection));
        // This flushes, and reads nothing.
        connection.getMany(0);
      } catch (JedisException failure) {
        fail(failure);
      }
    }

    void receive() {
      try {
        for (; !hasFailed && answered < requests.size(); answered++) {
          requests.get(answered).receive(connection);
        }
      } catch (JedisException failure) {
        fail(failure);
      }
    }

    void fail(JedisException failure) {
      hasFailed = true;
      var isPoolFull = failure.getCause() instanceof NoSuchElementException;
      var isPassing = !isPoolFull && !(failure instanceof JedisAccessControlException);
      requests.subList(answered, requests.size()).forEach(it -> it.fail(failure, connection != null, isPassing));
    }

    void end() {
      if (connection == null) {
        return;
      }
      if (answered < requests.size()) {
        // Jedis closes with a reset, which discards what the network has yet to deliver.
        connection.setBroken();
      } else if (pin != null) {
        pin.connection = connection;
        pin.address = address;
        return;
      }
      IOUtils.closeQuietly(connection);
    }
  }
}

package stripewell;

import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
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
  private final JedisLogins logins;
  private final Issuer issuer = new Issuer();
  private volatile boolean isClosed;

  JedisSender(JedisServers servers, JedisLogins logins) {
    this.servers = servers;
    this.logins = logins;
  }

  @Override
  public <T> T executeCommand(CommandObject<T> command) {
    return execute(command, null);
  }

  <T> T execute(CommandObject<T> command, Pin pin) {
    var request = new JedisRequest(command.getArguments());
    // A message has no ticket either, but Jedis would send it twice.
    if (!request.call.hasTicket && !request.name().endsWith("publish")) {
      request.noteLogins(logins);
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
    requests.forEach(request -> request.noteLogins(logins));
    for (var stage : JedisOrder.stagesOf(requests)) {
      if (!shutOutLeftWrites(stage)) {
        return;
      }
      runStage(stage, pin);
      // A flush that is still on its way would delete the later writes.
      if (stage.stream().anyMatch(it -> it.call.isPending() || (it.call.isFlush && it.call.mayHaveRun))) {
        return;
      }
    }
  }

  private boolean shutOutLeftWrites(List<JedisRequest> stage) {
    var left = stage.stream().flatMap(request -> issuer.leftBefore(request.call).stream()).distinct();
    var standIns = left.map(JedisRequest::new).toList();
    if (!standIns.isEmpty()) {
      runStage(standIns, null);
    }
    return standIns.stream().allMatch(request -> request.call.state == Call.State.ANSWERED);
  }

  private void runStage(List<JedisRequest> stage, Pin pin) {
    var hasFailed = false;
    var mayRepeat = false;
    try {
      for (var due = stage; ; ) {
        due.forEach(request -> issuer.prepare(request.call));
        var beganAt = System.nanoTime();
        var failed = tryOnce(due, pin);
        if (stage.stream().noneMatch(request -> request.call.isPending())) {
          return;
        }
        if (!hasFailed) {
          hasFailed = true;
          mayRepeat = logins.beginRepeats();
        }
        for (var request : stage) {
          if (request.call.isPending() && request.call.mayHaveRun && !request.call.isRead && !mayRepeat) {
            request.call.state = Call.State.GIVEN_UP;
          }
        }
        var hasBlocked = due.stream().anyMatch(request -> request.call.hasBlocked(beganAt, false));
        if (hasBlocked) {
          JedisOrder.settleAfterWait(stage);
        }
        due = JedisOrder.nextTries(stage);
        var pauses = due.stream().mapToLong(request -> request.call.nextPause(beganAt, hasBlocked));
        if (!sleep(pauses.max().orElse(-1))) {
          return;
        }
        servers.refresh(failed);
      }
    } finally {
      stage.forEach(request -> issuer.end(request.call));
      if (hasFailed) {
        logins.endRepeats();
      }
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
    // A slot's requests keep their order only on one connection, and another thread may change the map meanwhile.
    var ways = new HashMap<Integer, HostAndPort>();
    for (var request : requests) {
      if (!ways.containsKey(request.slot)) {
        ways.put(request.slot, request.redirection != null ? request.redirection : servers.ownerOf(request.slot));
      }
      var address = ways.get(request.slot);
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
    final List<JedisRequest> requests = new ArrayList<>();
    Pin pin;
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
          // A read of another node's key leaves the watches where they are.
          if (pin != null && Set.of("watch", "exec").contains(requests.get(0).name())) {
            pin.drop();
          } else {
            pin = null;
          }
          connection = servers.borrow(address);
        }
        try (var upload = new JedisUpload(connection)) {
          for (var request : requests) {
            upload.allow(request);
            request.send(connection);
          }
          // This flushes, and reads nothing.
          connection.getMany(0);
        }
      } catch (JedisException failure) {
        fail(failure);
      }
    }

    void receive() {
      var mustLast = false;
      for (var index = requests.size() - 1; index >= 0; index--) {
        requests.get(index).call.mustLast = mustLast;
        mustLast |= requests.get(index).call.hasOneTry();
      }
      try {
        for (; !hasFailed && answered < requests.size(); answered++) {
          requests.get(answered).receive(connection);
        }
      } catch (JedisException failure) {
        if (failure.getCause() instanceof SocketTimeoutException) {
          requests.get(answered).call.slowTries++;
        }
        fail(failure);
      }
    }

    void fail(JedisException failure) {
      hasFailed = true;
      var isPoolFull = failure.getCause() instanceof NoSuchElementException;
      for (var request : requests.subList(answered, requests.size())) {
        // An outage fills the pool, so a call in doubt waits for room.
        var isPassing = isPoolFull ? request.call.mayHaveRun : !(failure instanceof JedisAccessControlException);
        request.fail(failure, connection != null, isPassing);
      }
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

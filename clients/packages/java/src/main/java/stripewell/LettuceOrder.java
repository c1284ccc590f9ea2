package stripewell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps one thread's requests on the same keys in their order, through any tries.
 *
 * <p>A try is written only right behind the try of the request before it, on the same connection, or once that request
 * has ended. Lettuce buffers, reconnects and redirects by itself, so the rule is checked as the try is written.
 *
 * <p>Each method that changes a request's state returns the requests that were waiting for that. No other lock is taken
 * under this one, so that Lettuce may call it with its own locks held.
 */
final class LettuceOrder {
  /** A thread's requests of one tag that have not ended, by their sequence. */
  private static final class Queue {
    final TreeMap<Long, LettuceRequest> open = new TreeMap<>();
    final TreeMap<Long, LettuceRequest> flying = new TreeMap<>();
    /** The writes that may have run, and that the stand-in can settle. */
    final TreeMap<Long, LettuceRequest> doubted = new TreeMap<>();
    /** No write before this sequence may run any more. */
    long passedUpTo;
  }

  /** A thread's requests that have not ended. */
  private static final class Caller {
    final Map<String, Queue> queues = new HashMap<>();
    /** This leaves out those that block, which may be waiting for a later write. */
    final TreeMap<Long, LettuceRequest> open = new TreeMap<>();
    /** Those that have yet to be sent, or sent again. A stand-in does not count. */
    final TreeMap<Long, LettuceRequest> unsent = new TreeMap<>();
    /** Those of them that block, which no later request may pass. */
    final TreeMap<Long, LettuceRequest> unsentPops = new TreeMap<>();
    Call.Phase phase;
    long phaseStart;
    int unfinished;
  }

  /** The requests of the package's own have no caller, and no place in the order. */
  private final Map<Thread, Caller> callers = new HashMap<>();

  /** These have waited behind a pop, and are being settled. A stand-in would wait behind any pop that went first. */
  private final Set<LettuceRequest> overdue = new LinkedHashSet<>();

  /** Every thread's requests that block. */
  private final TreeMap<Long, LettuceRequest> pops = new TreeMap<>();

  private final boolean isOneServer;

  LettuceOrder(boolean isOneServer) {
    this.isOneServer = isOneServer;
  }

  synchronized void begin(LettuceRequest request) {
    var caller = callers.computeIfAbsent(request.caller, thread -> new Caller());
    if (caller.phase != request.call.phase) {
      caller.phase = request.call.phase;
      caller.phaseStart = request.sequence;
    }
    caller.unfinished++;
    request.phaseStart = caller.phaseStart;
    caller.unsent.put(request.sequence, request);
    (request.call.mayBlock ? caller.unsentPops : caller.open).put(request.sequence, request);
    if (request.call.mayBlock) {
      pops.put(request.sequence, request);
    }
    for (var tag : request.call.tags()) {
      caller.queues.computeIfAbsent(tag, it -> new Queue()).open.put(request.sequence, request);
    }
  }

  /**
   * Returns the tries to make now: none, the request's own, or the stand-ins that settle its queue. It ends the call if
   * that has been overtaken. A request that must wait is returned later, by another method.
   */
  synchronized List<LettuceRequest> dueFor(LettuceRequest request) {
    if (request.isFlying || request.hasEnded) {
      return List.of();
    }
    if (request.caller == null || request.call.isSettling || !request.call.isPending() || request.last().isDone()) {
      return List.of(request);
    }
    var obstacle = obstacleTo(request, null);
    if (obstacle != null) {
      obstacle.waiters.add(request);
      return List.of();
    }
    if (isOvertaken(request)) {
      request.call.state = Call.State.OVERTAKEN;
      return List.of(request);
    }
    for (var queue : queuesOf(request)) {
      // Lost replies leave it open whether this would run behind a later write. The last write is settled first, so
      // that no late try can run behind a write that was shut out.
      var isFollowed = request.sequence < queue.passedUpTo || queue.doubted.higherKey(request.sequence) != null;
      var doubted = queue.doubted.tailMap(request.sequence, true);
      if (isFollowed && !request.call.isRead && !doubted.isEmpty()) {
        var settling = doubted.descendingMap().values().stream().filter(it -> !it.call.isSettling).toList();
        settling.forEach(it -> it.call.isSettling = true);
        doubted.lastEntry().getValue().waiters.add(request);
        return settling;
      }
    }
    return List.of(request);
  }

  synchronized boolean mayWrite(LettuceRequest request, LettuceWire wire) {
    // If its caller has just stopped waiting, it may have been numbered too late for any fence to shut it out.
    if (request.hasEnded || request.last().isDone()) {
      return false;
    }
    var isAside = request.caller == null || request.call.isSettling;
    return isAside || (obstacleTo(request, wire) == null && !isOvertaken(request));
  }

  /** Lettuce follows a redirection before the replies to the later requests tell whether one of them has run. */
  synchronized boolean mayFollowRedirection(LettuceRequest request) {
    for (var queue : request.call.isRead || request.call.isSettling ? List.<Queue>of() : queuesOf(request)) {
      if (queue.flying.higherKey(request.sequence) != null || queue.doubted.higherKey(request.sequence) != null) {
        request.leadsAlone = true;
        return false;
      }
    }
    return true;
  }

  synchronized List<LettuceRequest> sent(LettuceRequest request) {
    request.isFlying = true;
    for (var queue : queuesOf(request)) {
      queue.flying.put(request.sequence, request);
      queue.doubted.remove(request.sequence);
    }
    // Lettuce may still hold the first tries of later requests, and would write those before a repeat.
    if (!isOneServer || !request.hasFailed) {
      leaveUnsent(request);
    }
    return takeWaiters(request);
  }

  synchronized List<LettuceRequest> written(LettuceRequest request) {
    if (!request.hasFailed) {
      return List.of();
    }
    leaveUnsent(request);
    return takeWaiters(request);
  }

  private void leaveUnsent(LettuceRequest request) {
    if (request.caller != null && !request.hasEnded && !request.call.isSettling) {
      callers.get(request.caller).unsent.remove(request.sequence);
      callers.get(request.caller).unsentPops.remove(request.sequence);
    }
  }

  /**
   * A try has failed. The tries of a connection fail in their order, but come back in any, so this is told at once.
   */
  synchronized void failed(LettuceRequest request) {
    request.hasFailed = true;
    if (request.caller != null && !request.hasEnded) {
      var caller = callers.get(request.caller);
      caller.unsent.put(request.sequence, request);
      if (request.call.mayBlock) {
        caller.unsentPops.put(request.sequence, request);
      }
    }
  }

  /** A try that has waited behind a pop is about to fail. Its lane may forget its number before the pop ends. */
  synchronized void settleBeforeAnyPop(LettuceRequest request) {
    if (request.caller != null && !request.hasEnded && request.call.maySettle()) {
      request.call.isSettling = true;
      overdue.add(request);
    }
  }

  /** The try has ended, and the call needs another. */
  synchronized List<LettuceRequest> cameBack(LettuceRequest request) {
    request.isFlying = false;
    if (!request.call.isSettling) {
      overdue.remove(request);
    }
    for (var queue : queuesOf(request)) {
      queue.flying.remove(request.sequence);
      if (request.call.needsSettling()) {
        queue.doubted.put(request.sequence, request);
      }
    }
    return takeWaiters(request);
  }

  synchronized List<LettuceRequest> end(LettuceRequest request) {
    if (request.caller != null && !request.hasEnded) {
      leave(callers.get(request.caller), request);
    }
    request.hasEnded = true;
    overdue.remove(request);
    return takeWaiters(request);
  }

  private void leave(Caller caller, LettuceRequest request) {
    for (var tag : request.call.tags()) {
      var queue = caller.queues.get(tag);
      List.of(queue.open, queue.flying, queue.doubted).forEach(it -> it.remove(request.sequence));
      if (request.call.state == Call.State.ANSWERED) {
        queue.passedUpTo = Math.max(queue.passedUpTo, request.sequence);
      }
      if (queue.open.isEmpty()) {
        caller.queues.remove(tag);
      }
    }
    // A flush that is still on its way would delete the later writes.
    if (request.call.isFlush && request.call.mayHaveRun) {
      caller.unsent.tailMap(request.sequence, false).values().forEach(it -> it.call.state = Call.State.GIVEN_UP);
    }
    List.of(caller.open, caller.unsent, caller.unsentPops, pops).forEach(it -> it.remove(request.sequence));
    if (--caller.unfinished == 0) {
      callers.remove(request.caller);
    }
  }

  private static List<LettuceRequest> takeWaiters(LettuceRequest request) {
    var waiters = List.copyOf(request.waiters);
    request.waiters.clear();
    return waiters;
  }

  /** The wire is null while Lettuce has yet to choose one. */
  private LettuceRequest obstacleTo(LettuceRequest request, LettuceWire wire) {
    var call = request.call;
    var caller = callers.get(request.caller);
    var obstacle = lastAwaited(caller.open, request.phaseStart);
    if (obstacle == null && (wire == null || isOneServer)) {
      obstacle = lastAwaited(call.followsAll(isOneServer) ? caller.unsent : caller.unsentPops, request.sequence);
    }
    if (obstacle != null) {
      return obstacle;
    }
    // A write that cannot be settled must not grow old behind a pop. At a gateway it would wait for that anyway.
    var mustBeFresh = isOneServer && call.ticket == null && call.hasTicket && !call.isRead && !call.maySettle();
    var pop = mustBeFresh ? lastAwaited(pops, request.sequence) : null;
    if (pop != null) {
      return pop;
    }
    if (wire == null && call.mayBlock && !overdue.isEmpty()) {
      return overdue.iterator().next();
    }
    for (var queue : queuesOf(request)) {
      var earlier = lastAwaited(queue.open, request.sequence);
      if (earlier != null && !mayFollow(request, earlier, wire)) {
        return earlier;
      }
      // The replies to the later requests tell whether this one has been overtaken.
      var latest = queue.flying.lastEntry();
      if (wire == null && latest != null && latest.getKey() > request.sequence) {
        return latest.getValue();
      }
    }
    return null;
  }

  private static boolean mayFollow(LettuceRequest request, LettuceRequest earlier, LettuceWire wire) {
    // If the earlier write were refused, a call that blocks could be waiting for it, and it for that call's reply.
    var mayDeadlock = request.call.mayBlock && !earlier.call.mayBlock;
    var isAlone = earlier.call.isSettling || earlier.leadsAlone;
    if (!earlier.isFlying || isAlone || mayDeadlock || request.call.mustAwait(earlier.call)) {
      return false;
    }
    return wire == null ? !request.goesAlone : earlier.attempt.awaits(wire);
  }

  /** The last request before a sequence for which the application still waits. */
  private static LettuceRequest lastAwaited(NavigableMap<Long, LettuceRequest> requests, long before) {
    var entry = requests.lowerEntry(before);
    while (entry != null && entry.getValue().last().isDone()) {
      entry = requests.lowerEntry(entry.getKey());
    }
    return entry == null ? null : entry.getValue();
  }

  /** Whether it must not run any more, since it has not run yet and would now follow a later request. */
  private boolean isOvertaken(LettuceRequest request) {
    for (var queue : request.call.isRead || request.call.mayHaveRun ? List.<Queue>of() : queuesOf(request)) {
      if (request.sequence < queue.passedUpTo) {
        return true;
      }
    }
    return false;
  }

  private List<Queue> queuesOf(LettuceRequest request) {
    if (request.caller == null) {
      return List.of();
    }
    var byTag = callers.get(request.caller).queues;
    var queues = new ArrayList<Queue>(1);
    for (var tag : request.call.tags()) {
      queues.add(byTag.get(tag));
    }
    return queues;
  }
}

package stripewell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps one thread's requests on the same keys in their order, through any tries.
 *
 * <p>A try is written only right behind the try of the request before it, on the same connection, or once that request
 * has ended. Lettuce buffers, reconnects and redirects by itself, so the rule is checked as the try is written.
 *
 * <p>No other lock is taken under this one, so that Lettuce may call it with its own locks held.
 */
final class LettuceOrder {
  /** Stands for the tag of the requests whose keys may have any tags. */
  private static final Object ANY_TAG = new Object();

  /** The requests that have not ended, by their thread, their tag and their sequence. */
  private final Map<Thread, Map<Object, TreeMap<Long, LettuceRequest>>> open = new HashMap<>();

  synchronized void begin(LettuceRequest request) {
    if (request.call.tag != null) {
      var queues = open.computeIfAbsent(request.caller, thread -> new HashMap<>());
      queues.computeIfAbsent(tagOf(request), tag -> new TreeMap<>()).put(request.sequence, request);
    }
  }

  synchronized void end(LettuceRequest request) {
    var queue = queueOf(request);
    if (queue == null) {
      return;
    }
    queue.remove(request.sequence);
    if (request.call.state == Call.State.ANSWERED) {
      var earlier = queue.headMap(request.sequence).values();
      earlier.stream().filter(it -> it.call.tag.equals(request.call.tag)).forEach(it -> it.isPassed = true);
    }
    var queues = open.get(request.caller);
    if (queue.isEmpty() && queues.remove(tagOf(request), queue) && queues.isEmpty()) {
      open.remove(request.caller);
    }
  }

  /** Whether the request may be handed to Lettuce. If not, the request that it waits for is marked as awaited. */
  synchronized boolean maySend(LettuceRequest request) {
    var obstacle = obstacleTo(request, null);
    if (obstacle != null) {
      obstacle.isAwaited = true;
    }
    return obstacle == null;
  }

  synchronized boolean mayWrite(LettuceRequest request, LettuceWire wire) {
    return obstacleTo(request, wire) == null && !request.isOvertaken();
  }

  /** The wire is null while Lettuce has yet to choose one. */
  private LettuceRequest obstacleTo(LettuceRequest request, LettuceWire wire) {
    var queue = queueOf(request);
    if (queue == null) {
      return null;
    }
    for (var earlier : justBefore(request)) {
      var isAhead = earlier.isOnItsWay() && (wire == null ? !request.goesAlone : earlier.attempt.awaits(wire));
      // A read has no receipt, so one that was sent again would see the write.
      if (!isAhead || (earlier.call.isRead && !request.call.isRead)) {
        return earlier;
      }
    }
    // After a refusal, the replies to the later requests tell whether this one has been overtaken.
    if (request.attempt != null && !request.call.mayHaveRun) {
      for (var later : queue.tailMap(request.sequence, false).values()) {
        if (later.isOnItsWay() && later.attempt.isOnWire()) {
          // One that blocks may be waiting for this very request.
          request.isPassed |= later.call.mayBlock;
          return later.call.mayBlock ? null : later;
        }
      }
    }
    return null;
  }

  /** Of each tag that the request may use, the last earlier request for which the application still waits. */
  private List<LettuceRequest> justBefore(LettuceRequest request) {
    var queues = open.get(request.caller);
    var found = new ArrayList<LettuceRequest>();
    for (var tag : request.call.isWide ? queues.keySet() : List.of(request.call.tag, ANY_TAG)) {
      if (queues.containsKey(tag)) {
        var earlier = queues.get(tag).headMap(request.sequence, false).descendingMap().values();
        earlier.stream().filter(it -> !it.last().isDone()).findFirst().ifPresent(found::add);
      }
    }
    return found;
  }

  private TreeMap<Long, LettuceRequest> queueOf(LettuceRequest request) {
    var queue = request.call.tag == null ? null : open.getOrDefault(request.caller, Map.of()).get(tagOf(request));
    return queue != null && queue.containsKey(request.sequence) ? queue : null;
  }

  private static Object tagOf(LettuceRequest request) {
    return request.call.isWide ? ANY_TAG : request.call.tag;
  }
}

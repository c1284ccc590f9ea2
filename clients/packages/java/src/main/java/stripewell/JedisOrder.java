package stripewell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps the requests of one pipeline in their order, through any tries. It does no I/O. */
final class JedisOrder {
  /** A lane keeps the receipts of this many writes, so a fault leaves none of them uncertain. */
  private static final int LARGEST_STAGE = 4096;

  private record Placed(Call call, int stage) {}

  private JedisOrder() {}

  /** Divides a pipeline. Each stage is sent once the one before it has ended. */
  static List<List<JedisRequest>> stagesOf(List<JedisRequest> requests) {
    if (requests.size() == 1) {
      return List.of(requests);
    }
    var stages = new ArrayList<List<JedisRequest>>(List.of(new ArrayList<>()));
    var latest = new HashMap<String, Placed>();
    var phase = requests.get(0).call.phase;
    var floor = 0;
    // A divided write cannot be settled, so it must not grow old behind a pop.
    var afterPops = 0;
    for (var position = 0; position < requests.size(); position++) {
      var request = requests.get(position);
      var call = request.call;
      if (call.phase != phase || (position > 0 && position % LARGEST_STAGE == 0)) {
        phase = call.phase;
        floor = stages.size();
      }
      var stage = call.followsAll(true) ? Math.max(floor, stages.size() - 1) : floor;
      if (call.isDivided()) {
        stage = Math.max(stage, afterPops);
      }
      for (var tag : call.tags()) {
        var earlier = latest.get(tag);
        if (earlier != null) {
          stage = Math.max(stage, earlier.stage + (call.mustAwait(earlier.call) ? 1 : 0));
        }
      }
      for (var tag : call.tags()) {
        latest.put(tag, new Placed(call, stage));
      }
      if (call.mayBlock) {
        floor = stage;
        afterPops = stage + 1;
      }
      if (stage == stages.size()) {
        stages.add(new ArrayList<>());
      }
      stages.get(stage).add(request);
    }
    return stages;
  }

  /**
   * Returns the requests of a stage to send next, in the order in which to send them.
   *
   * <p>A write that has not run must not run behind a later call on its keys. If lost replies leave that open, the
   * writes in doubt are settled first, and the last one first, so that no late try can run behind a write that was shut
   * out.
   */
  static List<JedisRequest> nextTries(List<JedisRequest> stage) {
    var answered = new HashSet<String>();
    var doubted = new HashSet<String>();
    var unclear = new HashSet<String>();
    var due = new ArrayList<JedisRequest>();
    for (var index = stage.size() - 1; index >= 0; index--) {
      var call = stage.get(index).call;
      var isPassed = call.tags().stream().anyMatch(answered::contains);
      if (call.state == Call.State.ANSWERED) {
        answered.addAll(call.tags());
      } else if (call.isPending() && !call.mayHaveRun && isPassed) {
        call.state = Call.State.OVERTAKEN;
      } else if (call.isPending()) {
        var isDoubted = call.tags().stream().anyMatch(doubted::contains);
        if (call.isSettling || (!call.isRead && (isPassed || isDoubted))) {
          unclear.addAll(call.tags());
        }
        if (call.needsSettling()) {
          doubted.addAll(call.tags());
          due.add(stage.get(index));
        }
      }
    }
    due.removeIf(request -> !unclear.containsAll(request.call.tags()));
    var held = new HashSet<String>();
    for (var request : due) {
      request.call.isSettling = true;
      held.addAll(request.call.tags());
    }
    due.addAll(notBehindStandIns(stage, held));
    return due;
  }

  /** The pending requests that are of no held tag, and that would pass no held request which they must follow. */
  private static List<JedisRequest> notBehindStandIns(List<JedisRequest> stage, Set<String> held) {
    var due = new ArrayList<JedisRequest>();
    var isAnyHeld = false;
    var isPopHeld = false;
    for (var request : stage) {
      var call = request.call;
      if (!call.isPending()) {
        continue;
      }
      if (isPopHeld || (isAnyHeld && call.followsAll(true)) || call.tags().stream().anyMatch(held::contains)) {
        held.addAll(call.tags());
        isAnyHeld = true;
        isPopHeld |= call.mayBlock;
      } else {
        due.add(request);
      }
    }
    return due;
  }

  /** A node knows only of the pop that has waited, and may forget the numbers of the stage's other calls. */
  static void settleAfterWait(List<JedisRequest> stage) {
    var pending = stage.stream().map(request -> request.call).filter(Call::isPending).toList();
    if (pending.size() > 1) {
      pending.forEach(call -> call.isSettling |= call.needsSettling());
    }
  }
}

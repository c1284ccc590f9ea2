package stripewell;

import io.lettuce.core.protocol.RedisCommand;
import java.util.List;

/** One command, or a transaction from its MULTI to its EXEC. The last command has the ticket. */
final class LettuceRequest {
  List<RedisCommand<?, ?, ?>> commands;
  List<Words> words;
  Call call;
  /** The command whose key routes the request. */
  RedisCommand<?, ?, ?> keyed;
  long sequence;
  Thread caller;

  /** The latest try, or null before the first. */
  volatile LettuceTry attempt;

  /** A try was out of turn at its connection. The next is not pipelined behind earlier requests. */
  volatile boolean goesAlone;

  /** A later request on the same keys has been answered. */
  volatile boolean isPassed;

  /** Another request is held until this one has ended. */
  volatile boolean isAwaited;

  RedisCommand<?, ?, ?> last() {
    return commands.get(commands.size() - 1);
  }

  boolean isOnItsWay() {
    var latest = attempt;
    return latest != null && !latest.isDone();
  }

  /** Whether it must not run any more, since it has not run yet and would now follow a later request. */
  boolean isOvertaken() {
    return isPassed && !call.mayHaveRun;
  }
}

package stripewell;

import io.lettuce.core.protocol.RedisCommand;
import java.util.ArrayList;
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

  /** The user of the latest try that was written. A receipt belongs to its user. */
  volatile String user;

  /** How many pauses, stand-ins and readings of the clock it waits for. Its sender's lock guards this. */
  int delays;

  // The lock of LettuceOrder guards the rest.
  /** The sequence at which its phase began. */
  long phaseStart;

  /** Whether a try has begun, of whose end the order has yet to hear. */
  boolean isFlying;

  /** No request flies behind its next try, so that the try can follow a redirection. */
  boolean leadsAlone;

  boolean hasFailed;
  boolean hasEnded;

  /** The requests that are held until this one has been sent, has come back, or has ended. */
  final List<LettuceRequest> waiters = new ArrayList<>(0);

  RedisCommand<?, ?, ?> last() {
    return commands.get(commands.size() - 1);
  }
}

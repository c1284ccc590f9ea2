package stripewell;

import java.util.ArrayList;
import java.util.List;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.Builder;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.CommandObjects;
import redis.clients.jedis.Response;

/** Holds its commands until sync. Each response then has its own value, or throws its own error. */
final class JedisPipeline extends AbstractPipeline {
  private final JedisSender sender;
  private final List<JedisRequest> requests = new ArrayList<>();
  private final List<Response<?>> responses = new ArrayList<>();

  JedisPipeline(JedisSender sender, CommandObjects commandObjects) {
    super(commandObjects);
    this.sender = sender;
  }

  @Override
  protected <T> Response<T> appendCommand(CommandObject<T> command) {
    var request = new JedisRequest(command.getArguments());
    var response = new Outcome<>(command.getBuilder(), request);
    requests.add(request);
    responses.add(response);
    return response;
  }

  @Override
  public void sync() {
    if (requests.isEmpty()) {
      return;
    }
    var batch = List.copyOf(requests);
    requests.clear();
    sender.run(batch, null);
    responses.forEach(response -> response.set(null));
    responses.clear();
  }

  @Override
  public void close() {
    sync();
  }

  /** Jedis's own response can throw only a server's error, and so not UncertainException. */
  private static final class Outcome<T> extends Response<T> {
    private final Builder<T> builder;
    private final JedisRequest request;

    Outcome(Builder<T> builder, JedisRequest request) {
      super(builder);
      this.builder = builder;
      this.request = request;
    }

    @Override
    public T get() {
      // This throws until the pipeline has been sent.
      super.get();
      var reply = request.result();
      return reply == null ? null : builder.build(reply);
    }
  }
}

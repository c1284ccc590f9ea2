package stripewell;

import java.util.ArrayList;
import java.util.List;
import redis.clients.jedis.AbstractTransaction;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.CommandObjects;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Holds its commands until exec. The EXEC names the watches, so it cannot run on a connection that lacks them. */
final class JedisTransaction extends AbstractTransaction {
  private final JedisSender sender;
  private final JedisSender.Pin pin = new JedisSender.Pin();
  private final List<JedisRequest> watches = new ArrayList<>();
  private final List<CommandObject<?>> queued = new ArrayList<>();
  private final List<Response<?>> responses = new ArrayList<>();
  private boolean isInMulti;

  JedisTransaction(JedisSender sender, CommandObjects commandObjects, boolean isInMulti) {
    super(commandObjects);
    this.sender = sender;
    this.isInMulti = isInMulti;
  }

  @Override
  public void multi() {
    isInMulti = true;
  }

  @Override
  public String watch(String... keys) {
    return watch(commandObjects.watch(keys));
  }

  @Override
  public String watch(byte[]... keys) {
    return watch(commandObjects.watch(keys));
  }

  private String watch(CommandObject<String> command) {
    if (isInMulti) {
      throw new IllegalStateException("WATCH inside MULTI is not allowed");
    }
    var request = new JedisRequest(command.getArguments());
    sender.run(List.of(request), pin);
    var reply = BuilderFactory.STRING.build(request.result());
    watches.add(request);
    return reply;
  }

  @Override
  public String unwatch() {
    watches.clear();
    if (pin.connection != null) {
      try {
        pin.connection.executeCommand(Protocol.Command.UNWATCH);
        release();
      } catch (JedisException failure) {
        pin.drop();
      }
    }
    return "OK";
  }

  @Override
  protected <T> Response<T> appendCommand(CommandObject<T> command) {
    if (!isInMulti) {
      try {
        return Response.of(sender.execute(command, pin));
      } catch (JedisDataException error) {
        return Response.error(error);
      }
    }
    var response = new Response<>(command.getBuilder());
    queued.add(command);
    responses.add(response);
    return response;
  }

  @Override
  public List<Object> exec() {
    if (!isInMulti) {
      throw new IllegalStateException("EXEC without MULTI");
    }
    try {
      var request = new JedisRequest(queued, watches);
      sender.run(List.of(request), pin);
      var replies = (List<?>) request.result();
      // The EXEC has ended the watches.
      release();
      return replies == null ? null : resultsOf(replies);
    } finally {
      discard();
    }
  }

  private List<Object> resultsOf(List<?> replies) {
    var results = new ArrayList<>();
    for (var response : responses) {
      response.set(replies.get(results.size()));
      try {
        results.add(response.get());
      } catch (JedisDataException error) {
        results.add(error);
      }
    }
    return results;
  }

  @Override
  public String discard() {
    isInMulti = false;
    queued.clear();
    responses.clear();
    return unwatch();
  }

  @Override
  public void close() {
    discard();
  }

  private void release() {
    if (pin.connection != null) {
      pin.connection.close();
      pin.connection = null;
    }
  }
}

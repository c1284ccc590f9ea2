package stripewell;

import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.protocol.CommandWrapper;
import io.lettuce.core.protocol.RedisCommand;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Collection;

/** Writes each try once, though Lettuce offers it again after a break, and closes a connection that falls silent. */
final class LettuceWire extends ChannelOutboundHandlerAdapter {
  // Only the channel's event loop uses these.
  private final ArrayDeque<LettuceTry> unanswered = new ArrayDeque<>();
  private long silentSince;
  private Channel channel;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    var listener =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext inbound, Object bytes) {
            silentSince = System.nanoTime();
            inbound.fireChannelRead(bytes);
            forgetAnswered();
          }
        };
    channel.pipeline().addFirst(listener);
    channel.closeFuture().addListener(closed -> failAll());
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof Collection<?> batch) {
      batch.forEach(command -> write(context, command, context.newPromise()));
      promise.trySuccess();
      return;
    }
    if (!(message instanceof RedisCommand<?, ?, ?> command)) {
      context.write(message, promise);
      return;
    }
    var attempt = CommandWrapper.unwrap(command, LettuceTry.class);
    var start = attempt == null || !channel.isActive() ? null : attempt.claim(this);
    if (start != null) {
      if (unanswered.isEmpty()) {
        silentSince = System.nanoTime();
      }
      unanswered.add(attempt);
      start.forEach(context::write);
      context.write(message, promise);
    } else if (attempt != null || CommandWrapper.unwrap(command) instanceof LettuceTry.Part) {
      command.completeExceptionally(new RedisConnectionException("the connection has closed"));
      promise.trySuccess();
    } else {
      context.write(message, promise);
    }
  }

  void closeIfSilent() {
    channel.eventLoop().execute(this::checkSilence);
  }

  private void checkSilence() {
    forgetAnswered();
    var oldest = unanswered.peek();
    var silentMillis = (System.nanoTime() - silentSince) / 1e6;
    if (oldest != null && channel.isOpen() && silentMillis > oldest.blocksForMillis + Call.TRY_TIMEOUT.toMillis()) {
      // A reset discards what the network has yet to deliver, so that it cannot arrive late.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.pipeline().firstContext().close();
    }
  }

  private void forgetAnswered() {
    while (!unanswered.isEmpty() && !unanswered.peek().awaits(this)) {
      unanswered.remove();
    }
  }

  private void failAll() {
    var lost = unanswered.stream().filter(attempt -> attempt.awaits(this)).toList();
    unanswered.clear();
    lost.forEach(attempt -> attempt.completeExceptionally(new RedisConnectionException("the connection has closed")));
  }
}

package stripewell;

import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.RedisException;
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
import java.util.concurrent.TimeUnit;

/** Writes each try once, though Lettuce offers it again after a break, and closes a connection that falls silent. */
final class LettuceWire extends ChannelOutboundHandlerAdapter {
  private static final long TICK_MILLIS = 250;

  // Only the channel's event loop uses these.
  private final ArrayDeque<LettuceTry> unanswered = new ArrayDeque<>();
  // The messages of a cluster's connection for messages, which no sender sees.
  private final ArrayDeque<RedisCommand<?, ?, ?>> messages = new ArrayDeque<>();
  private LettuceTry lastPop;
  private long silentSince;
  private long unwrittenBytes;
  private boolean isTicking;
  private String user = "default";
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
      attempt.isBehindPop = lastPop != null && lastPop != attempt && lastPop.awaits(this);
      lastPop = attempt.mayBlock() ? attempt : lastPop;
      keepTicking();
      start.forEach(context::write);
      context.write(message, promise);
    } else if (attempt != null || CommandWrapper.unwrap(command) instanceof LettuceTry.Part) {
      command.completeExceptionally(new RedisConnectionException("the connection has closed"));
      promise.trySuccess();
    } else if (admit(command)) {
      context.write(message, promise);
    } else {
      promise.trySuccess();
    }
  }

  /** Looks at a command that has come through no sender. Lettuce lets no subclass wrap a cluster's `connectPubSub`. */
  private boolean admit(RedisCommand<?, ?, ?> command) {
    var words = LettuceSender.wordsOf(command);
    if (words.hasTicket() && !words.isRead()) {
      var advice = "this connection gives no tickets: write on one from connect()";
      command.completeExceptionally(new RedisException(advice));
      return false;
    }
    if (words.name().endsWith("publish")) {
      messages.add(command);
    }
    user = words.user() == null ? user : words.user();
    return true;
  }

  String user() {
    return user;
  }

  /** Closes with a reset, which discards what the network has yet to deliver, so that it cannot arrive late. */
  void reset() {
    channel.eventLoop().execute(this::resetNow);
  }

  private void resetNow() {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.pipeline().firstContext().close();
    }
  }

  private void keepTicking() {
    if (!isTicking) {
      isTicking = true;
      channel.eventLoop().schedule(this::checkSilence, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkSilence() {
    isTicking = false;
    forgetAnswered();
    var oldest = unanswered.peek();
    var output = channel.unsafe().outboundBuffer();
    if (oldest == null || output == null) {
      return;
    }
    // Bytes wait here only while the kernel's buffer is full. If they have become fewer, the server is reading.
    var unwritten = output.totalPendingWriteBytes() - output.currentProgress();
    if (unwritten < unwrittenBytes) {
      silentSince = System.nanoTime();
    }
    unwrittenBytes = unwritten;
    if ((System.nanoTime() - silentSince) / 1e6 > oldest.allowanceMillis && !oldest.mustLastFor(unanswered)) {
      oldest.noteSilence();
      resetNow();
    } else {
      keepTicking();
    }
  }

  private void forgetAnswered() {
    while (!unanswered.isEmpty() && !unanswered.peek().awaits(this)) {
      unanswered.remove();
    }
    while (!messages.isEmpty() && messages.peek().isDone()) {
      messages.remove();
    }
  }

  private void failAll() {
    var lost = unanswered.stream().filter(attempt -> attempt.awaits(this)).toList();
    unanswered.clear();
    // Lettuce would send these again.
    var unknown = new UncertainException(new RedisConnectionException("the connection has closed"));
    messages.stream().filter(it -> !it.isDone()).toList().forEach(it -> it.completeExceptionally(unknown));
    messages.clear();
    lost.forEach(LettuceTry::noteClose);
    lost.forEach(attempt -> attempt.completeExceptionally(new RedisConnectionException("the connection has closed")));
  }
}

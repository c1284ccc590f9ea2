package stripewell;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Records the reply to one try, so that the application's output gets only the last reply, and gets it whole. */
class LettuceReply extends CommandOutput<byte[], byte[], Void> {
  private final List<Consumer<CommandOutput<?, ?, ?>>> steps = new ArrayList<>();

  LettuceReply() {
    super(ByteArrayCodec.INSTANCE, null);
  }

  void replayInto(CommandOutput<?, ?, ?> output) {
    steps.forEach(step -> step.accept(output));
  }

  void clear() {
    steps.clear();
    error = null;
  }

  private void record(ByteBuffer bytes, BiConsumer<CommandOutput<?, ?, ?>, ByteBuffer> step) {
    var copy = bytes == null ? null : ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
    steps.add(output -> step.accept(output, copy));
  }

  @Override
  public void setError(ByteBuffer text) {
    if (steps.isEmpty()) {
      super.setError(text);
    } else {
      // It is one element of the reply.
      record(text, CommandOutput::setError);
    }
  }

  @Override
  public void set(ByteBuffer bytes) {
    record(bytes, CommandOutput::set);
  }

  @Override
  public void setSingle(ByteBuffer bytes) {
    record(bytes, CommandOutput::setSingle);
  }

  @Override
  public void setBigNumber(ByteBuffer bytes) {
    record(bytes, CommandOutput::setBigNumber);
  }

  @Override
  public void set(long value) {
    steps.add(output -> output.set(value));
  }

  @Override
  public void set(double value) {
    steps.add(output -> output.set(value));
  }

  @Override
  public void set(boolean value) {
    steps.add(output -> output.set(value));
  }

  @Override
  public void complete(int depth) {
    steps.add(output -> output.complete(depth));
  }

  @Override
  public void multiArray(int count) {
    steps.add(output -> output.multiArray(count));
  }

  @Override
  public void multiMap(int count) {
    steps.add(output -> output.multiMap(count));
  }

  @Override
  public void multiSet(int count) {
    steps.add(output -> output.multiSet(count));
  }

  @Override
  public void multi(int count) {
    steps.add(output -> output.multi(count));
  }
}

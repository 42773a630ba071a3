package dev.leasehold.store.shard.leader;

import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.DurationSum;
import dev.leasehold.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the components of a shard's leader share during one term. Its timers and callbacks stop with
 * the term.
 */
final class LeaderTerm {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);

  final ShardContext context;
  final EventLoop loop;
  final ShardState state;
  final ReplicatedLog log;
  final Proposer proposer;
  final FramePacer frames;
  final DirectDeliveries directDeliveries = new DirectDeliveries(this);
  final ObjectQueues queues = new ObjectQueues();
  private final List<BufferedOutput> pendingOutputs = new ArrayList<>();
  private boolean isStopped;

  /** From the decoding of a frame on a socket thread until the sequencer takes it. */
  final DurationSum receiveDelays = new DurationSum();

  long sentFrameCount;

  /** Collects work and emits it once, after the loop's pending tasks. */
  abstract static class BufferedOutput {
    private boolean isFlushRequested;

    abstract void flush();
  }

  LeaderTerm(ShardContext context, ShardState state, ReplicatedLog log) {
    this.context = context;
    this.loop = context.loop();
    this.state = state;
    this.log = log;
    this.proposer = new Proposer(this);
    this.frames = new FramePacer(this);
  }

  /** Callable from any thread. */
  PreparedCommand prepareCommand(Command command) {
    PreparedCommand prepared =
        PreparedCommand.prepare(command, context.shardId(), context.shardCount());
    state.objects.guessObjects(prepared.records);
    state.objects.guessObjects(prepared.messages);
    return prepared;
  }

  boolean isStopped() {
    return isStopped;
  }

  void stop() {
    isStopped = true;
  }

  void requestFlush(BufferedOutput output) {
    if (output.isFlushRequested) {
      return;
    }
    output.isFlushRequested = true;
    if (pendingOutputs.isEmpty()) {
      loop.execute(this::flushOutputs);
    }
    pendingOutputs.add(output);
  }

  void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, bindToTerm(task));
  }

  void scheduleRepeating(long intervalMillis, Runnable task) {
    schedule(
        TimeUnit.MILLISECONDS.toNanos(intervalMillis),
        () -> {
          scheduleRepeating(intervalMillis, task);
          task.run();
        });
  }

  /**
   * Runs {@code reader} off the loop, then {@code callback} on it. A leader that cannot read its
   * storage hands over leadership.
   */
  <T> void readInBackground(
      StorageView view, Function<StorageView, T> reader, Consumer<T> callback) {
    StorageView retained = view.retain();
    context
        .backgroundExecutor()
        .execute(
            () -> {
              try (retained) {
                T result = reader.apply(retained);
                loop.execute(bindToTerm(() -> callback.accept(result)));
              } catch (RuntimeException error) {
                LOGGER.error("Shard {} cannot read its storage", context.shardId(), error);
                loop.execute(bindToTerm(log::transferLeadership));
              }
            });
  }

  /** Returns a task that runs {@code task} unless the term has ended. */
  Runnable bindToTerm(Runnable task) {
    return () -> {
      if (!isStopped) {
        task.run();
      }
    };
  }

  private void flushOutputs() {
    // A flush may request others, which this loop also reaches.
    for (int index = 0; index < pendingOutputs.size() && !isStopped; index++) {
      BufferedOutput output = pendingOutputs.get(index);
      output.isFlushRequested = false;
      output.flush();
    }
    pendingOutputs.clear();
  }
}

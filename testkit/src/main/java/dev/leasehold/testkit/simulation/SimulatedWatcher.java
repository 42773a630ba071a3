package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Watcher;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Records the values of one {@link Watcher}. It resumes through another worker when its watch ends,
 * and at times changes workers or stops reading by itself.
 */
final class SimulatedWatcher {
  private final SimulatedCluster cluster;
  private final List<HistoryEvent> history;
  private final Watcher watcher;
  private final RandomGenerator random;
  private @Nullable Attempt attempt;
  private boolean isSettling;
  private boolean isFinished;

  /** One watch through one worker. */
  private final class Attempt {
    final SimulatedWorker gateway;
    final SimulatedWatch client;

    Attempt(SimulatedWorker gateway) {
      this.gateway = gateway;
      byte[] arguments = watcher.getArguments().toString().getBytes(UTF_8);
      client =
          new SimulatedWatch(
              watcher.object(),
              new WatchRequest(Watcher.VIEW, arguments, watcher.name(), /* isFromPlayer= */ false),
              this::recordUpdate,
              this::handleFailure);
    }

    private void recordUpdate(SimulatedWatch.Update update) {
      if (equals(attempt)) {
        history.add(
            new HistoryEvent.ViewValue(
                watcher.name(),
                cluster.getTimeMicros(),
                update.version(),
                update.patch() != null,
                update.value()));
      }
    }

    private void handleFailure(ObjectReply.Failure failure) {
      if (equals(attempt)) {
        attempt = null;
        if (failure.code() != ErrorCode.UNAVAILABLE && failure.code() != ErrorCode.OVERLOADED) {
          history.add(new HistoryEvent.WatchEnd(watcher.name(), failure.toString()));
        }
      }
    }
  }

  SimulatedWatcher(
      SimulatedCluster cluster,
      List<HistoryEvent> history,
      Watcher watcher,
      RandomGenerator random) {
    this.cluster = cluster;
    this.history = history;
    this.watcher = watcher;
    this.random = random;
  }

  void maintainWatch() {
    if (isFinished) {
      return;
    }
    Attempt current = attempt;
    if (current == null
        || current.gateway.process.isKilled()
        || (!isSettling && random.nextInt(20) == 0)) {
      replaceAttempt();
    } else {
      current.client.isCongested = !isSettling && random.nextInt(20) == 0;
      current.gateway.process.execute(current.client.watch::resume);
    }
    cluster.scheduler.schedule(
        random.nextLong(100, 400) * Scheduler.MILLISECOND, this::maintainWatch);
  }

  /** Leaves the watch undisturbed from now on, so that no new snapshot hides a missing update. */
  void beginSettling() {
    isSettling = true;
  }

  void finishWatch() {
    history.add(new HistoryEvent.WatchEnd(watcher.name(), ""));
    isFinished = true;
    cancelAttempt();
  }

  private void replaceAttempt() {
    cancelAttempt();
    List<SimulatedWorker> workers = List.copyOf(cluster.workers.values());
    Attempt next = new Attempt(workers.get(random.nextInt(workers.size())));
    attempt = next;
    history.add(
        new HistoryEvent.WatchStart(watcher.name(), watcher.object(), cluster.getTimeMicros()));
    next.gateway.process.execute(() -> next.gateway.forwarder.startWatch(next.client.watch));
  }

  private void cancelAttempt() {
    if (attempt != null) {
      attempt.gateway.process.execute(attempt.client.watch::cancel);
      attempt = null;
    }
  }
}

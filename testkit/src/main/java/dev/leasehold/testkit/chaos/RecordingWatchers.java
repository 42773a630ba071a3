package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.ViewUpdate;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Watcher;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Watches counters through the Java client, each on a connection of its own, and records the
 * values.
 */
final class RecordingWatchers implements AutoCloseable {
  private final HistoryRecorder recorder;
  private final List<LeaseholdClient> clients = new ArrayList<>();
  private final List<Watcher> watchers = new ArrayList<>();

  /** By watcher, the log length in the latest recorded value. */
  private final Map<String, Integer> lengths = new ConcurrentHashMap<>();

  RecordingWatchers(HistoryRecorder recorder) {
    this.recorder = recorder;
  }

  void startWatchers(LocalCluster cluster, List<String> counterIds) throws IOException {
    String token = cluster.readAdminToken();
    for (Watcher watcher : Watcher.listWatchers(counterIds)) {
      List<URI> urls = new ArrayList<>(cluster.getClientUrls());
      Collections.rotate(urls, watchers.size());
      watchers.add(watcher);
      clients.add(LeaseholdClient.builder(urls, () -> token).build());
      recorder.record(
          new HistoryEvent.WatchStart(watcher.name(), watcher.object(), recorder.getTimeMicros()));
      clients
          .getLast()
          .watch(
              watcher.object(),
              Watcher.VIEW,
              watcher.getArguments(),
              watcher.name(),
              update -> recordUpdate(watcher.name(), update));
    }
  }

  private void recordUpdate(String watcher, ViewUpdate update) {
    switch (update) {
      case ViewUpdate.Change change -> {
        recorder.record(
            new HistoryEvent.ViewValue(
                watcher,
                recorder.getTimeMicros(),
                change.version(),
                change.patch() != null,
                change.value()));
        lengths.put(watcher, change.value().path("length").asInt());
      }
      case ViewUpdate.Failure failure -> {
        recorder.record(new HistoryEvent.WatchEnd(watcher, failure.error().toString()));
        lengths.put(watcher, Integer.MAX_VALUE);
      }
    }
  }

  /** Waits until each watcher has failed, or has the final log of {@code history}. */
  void finishWatches(History history) throws Exception {
    for (Watcher watcher : watchers) {
      int finalLength = history.getLog(watcher.object()).getEntries().size();
      Liveness.waitUntil(
          "the watcher %s has %d entries".formatted(watcher.name(), finalLength),
          () -> lengths.getOrDefault(watcher.name(), 0) >= finalLength);
      recorder.record(new HistoryEvent.WatchEnd(watcher.name(), ""));
    }
  }

  @Override
  public void close() {
    clients.forEach(LeaseholdClient::close);
  }
}

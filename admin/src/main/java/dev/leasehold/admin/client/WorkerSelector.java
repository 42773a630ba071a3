package dev.leasehold.admin.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a worker that answers. Probes start 200 ms apart, so a dead or paused worker costs at most
 * that time. Thread-safe.
 */
public final class WorkerSelector {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
  private static final long PROBE_INTERVAL_MILLIS = 200;

  /**
   * Excludes workers that are known to be stopped. Another program may listen on their ports, and
   * must not receive the token.
   */
  public interface Filter {
    boolean isEligible(int workerIndex) throws IOException;
  }

  private record Probe(int index, int status, @Nullable Throwable failure) {}

  private final HttpClient http;
  private final List<URI> urls;
  private final Filter filter;
  private volatile int preferredIndex;

  public WorkerSelector(HttpClient http, List<URI> urls, Filter filter) {
    this.http = http;
    this.urls = List.copyOf(urls);
    this.filter = filter;
  }

  List<URI> getUrls() {
    return urls;
  }

  WorkerSelector withPreferredWorker(int index) {
    WorkerSelector copy = new WorkerSelector(http, urls, filter);
    copy.preferredIndex = index;
    return copy;
  }

  /**
   * Returns the first worker that reaches every shard and the control group (status 200), or else
   * every shard (203), or else one that is ready (206), or else any that answers.
   */
  URI selectUrl() throws IOException, InterruptedException {
    BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
    int firstIndex = preferredIndex;
    Probe bestReadyProbe = null;
    URI unreadyUrl = null;
    Throwable failure = null;
    for (int startedCount = 0, finishedCount = 0; finishedCount < urls.size(); ) {
      if (startedCount < urls.size()) {
        startProbe((firstIndex + startedCount++) % urls.size(), probes);
      }
      Probe probe = probes.poll(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      if (probe == null && bestReadyProbe != null && startedCount == urls.size()) {
        break;
      } else if (probe == null) {
        continue;
      }
      finishedCount++;
      if (probe.status() == 200) {
        preferredIndex = probe.index();
        return urls.get(probe.index());
      } else if (probe.status() == 203 || probe.status() == 206) {
        if (bestReadyProbe == null || probe.status() < bestReadyProbe.status()) {
          bestReadyProbe = probe;
        }
      } else if (probe.failure() == null) {
        unreadyUrl = urls.get(probe.index());
      } else {
        failure = Objects.requireNonNullElse(probe.failure().getCause(), probe.failure());
      }
    }
    if (bestReadyProbe != null) {
      return urls.get(bestReadyProbe.index());
    } else if (unreadyUrl == null) {
      throw new ConnectException(
          "no worker answers at %s%s (%s); check that the cluster is running"
              .formatted(
                  urls.getFirst(),
                  urls.size() == 1 ? "" : " or " + (urls.size() - 1) + " other URLs",
                  failure));
    }
    return unreadyUrl;
  }

  private void startProbe(int index, BlockingQueue<Probe> probes) throws IOException {
    if (!filter.isEligible(index)) {
      probes.add(new Probe(index, 0, new ConnectException("the worker has no process")));
      return;
    }
    HttpClients.fetchStatusCode(http, urls.get(index).resolve("/readyz?shards=all"), PROBE_TIMEOUT)
        .whenComplete(
            (status, failure) ->
                probes.add(new Probe(index, status == null ? 0 : status, failure)));
  }
}

package dev.leasehold.admin.archive;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.data.LiveCutSource;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Keeps an archive current, through failures of the cluster and of the archive's disk. */
public final class ArchiveFollower {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);

  /** Reads the token anew, so that the operator can replace it. */
  public interface ClientFactory {
    AdminClient createClient() throws IOException;
  }

  private final ClientFactory clientFactory;
  private final Retention retention;
  private final Consumer<ArchiveWriter.Result> resultListener;
  private final Consumer<String> warningListener;
  private boolean hasArchivedCut;

  public ArchiveFollower(
      ClientFactory clientFactory,
      Retention retention,
      Consumer<ArchiveWriter.Result> resultListener,
      Consumer<String> warningListener) {
    this.clientFactory = clientFactory;
    this.retention = retention;
    this.resultListener = resultListener;
    this.warningListener = warningListener;
  }

  /** Runs until it is interrupted, or meets an error that another attempt would meet too. */
  public void followCluster(Path directory) throws IOException, InterruptedException {
    AdminClient client = clientFactory.createClient();
    ExecutorService background = Executors.newSingleThreadExecutor();
    try (ArchiveWriter writer =
        new ArchiveWriter(
            directory, retention, ArchiveWriter.DEFAULT_PAGE_BYTES, background, warningListener)) {
      try {
        archiveCuts(writer, client);
      } finally {
        background.shutdownNow();
        background.close();
      }
    }
  }

  private void archiveCuts(ArchiveWriter writer, AdminClient firstClient)
      throws IOException, InterruptedException {
    AdminClient client = firstClient;
    CutSource source = new LiveCutSource(client);
    Duration retryDelay = MIN_RETRY_DELAY;
    while (true) {
      long startNanos = System.nanoTime();
      try {
        resultListener.accept(writer.archiveCut(source));
        hasArchivedCut = true;
        retryDelay = MIN_RETRY_DELAY;
        Thread.sleep(retention.interval().minusNanos(System.nanoTime() - startNanos));
      } catch (IOException error) {
        if (error instanceof ArchiveWriter.WrongClusterException
            || (isRejected(error) && !hasArchivedCut)) {
          throw error;
        }
        warningListener.accept(
            "no cut was archived; trying again in %.1f s: %s"
                .formatted(
                    retryDelay.toMillis() / 1000.0,
                    Objects.requireNonNullElse(error.getMessage(), error.toString())));
        Thread.sleep(retryDelay);
        // Each attempt costs the shards a checkpoint, so a lasting failure must not raise the rate.
        retryDelay = selectShorter(retryDelay.multipliedBy(2), retention.interval().dividedBy(4));
        if (isRejected(error)) {
          client.shutDownHttpClient();
          client = clientFactory.createClient();
          source = new LiveCutSource(client);
        }
      }
    }
  }

  private static Duration selectShorter(Duration first, Duration second) {
    return first.compareTo(second) < 0 ? first : second;
  }

  /** Returns whether the cluster does not accept the token, or has another version. */
  private static boolean isRejected(IOException error) {
    return error instanceof AdminException response
        && (response.getStatus() == HttpURLConnection.HTTP_UNAUTHORIZED
            || response.getStatus() == HttpURLConnection.HTTP_FORBIDDEN
            || response.getStatus() == HttpURLConnection.HTTP_NOT_FOUND);
  }
}

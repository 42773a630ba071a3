package dev.leasehold.admin.data;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the shards about a running import, and renews its {@link ImportPhase} until it is closed.
 */
public final class ImportSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportSession.class);
  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** A renewal must reach another worker before the phase expires, if its first one is paused. */
  private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(2);

  /** A shard ends a phase that was not renewed for this long. */
  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(6);

  private static final int MAX_LISTED_ID_COUNT = 20;

  private final AdminClient adminClient;
  private final DataClient client;
  private final DataClient renewalClient;
  private final long importId = new SecureRandom().nextLong();
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
  private ImportPhase phase = ImportPhase.RESERVING;

  /** When the latest successful request for the phase began. */
  private long renewalNanos = System.nanoTime();

  private boolean mayHaveExpired;

  /**
   * When this returns, no object is created until an {@link Importer} has reserved its IDs or the
   * session is closed.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // close() ends the renewals.
  public ImportSession(AdminClient adminClient) throws IOException, InterruptedException {
    this.adminClient = adminClient;
    client = new DataClient(adminClient);
    renewalClient = new DataClient(adminClient, RENEWAL_TIMEOUT);
    setPhase(ImportPhase.RESERVING);
    renewals.scheduleWithFixedDelay(
        this::renewPhase, RENEWAL_INTERVAL_MILLIS, RENEWAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Checks all {@code sources}, which count as one file, and then imports them. When it returns,
   * the objects are durable.
   */
  public Importer.Result importSources(
      List<ImportSource> sources, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    return importObjects(
        new ImportInput(sources, null, /* skipsRuntimeCheck= */ false), progressListener);
  }

  /** As {@link #importSources}, with the runtime file of an export. */
  public Importer.Result importObjects(ImportInput input, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    Importer importer = new Importer(adminClient, input, progressListener);
    importer.checkLines();
    try {
      List<String> existingIds = importer.reserveIds();
      RuntimeFile runtimeFile = input.runtimeFile();
      if (runtimeFile != null) {
        // No object can run or be created yet, so none does so without its records.
        progressListener.accept("Importing " + runtimeFile.getPath());
        runtimeFile.readRecords(page -> client.sendRequest(DataRoute.IMPORT_RUNTIME_RECORDS, page));
        disableMethods(runtimeFile.getDisabledMethods(), progressListener);
        client.sendRequest(DataRoute.RECORD_IMPORT, runtimeFile.getEventNumbering());
      }
      requireUnexpiredPhase(existingIds, runtimeFile != null);
      setPhase(ImportPhase.WRITING);
      return importer.writeObjects();
    } catch (IOException error) {
      progressListener.accept(
          "The import is incomplete, and calls to its remaining objects wait. Run it again, or run 'leasehold import --cancel'.");
      throw error;
    }
  }

  private void disableMethods(List<String> names, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    if (!names.isEmpty()) {
      client.sendRequest(DataRoute.IMPORT_DISABLED_METHODS, new DataRoute.DisabledMethods(names));
      progressListener.accept("Disabled, as in the exported world: " + String.join(", ", names));
    }
  }

  private synchronized void setPhase(ImportPhase next) throws IOException, InterruptedException {
    phase = next;
    client.sendRequest(DataRoute.SET_IMPORT_PHASE, new ShardRequest.SetImportPhase(importId, next));
  }

  /**
   * Throws if a call or script may have created an object of the file, or one of an export's
   * destroyed IDs.
   */
  private synchronized void requireUnexpiredPhase(List<String> existingIds, boolean isExport)
      throws IOException {
    detectExpiry();
    if (mayHaveExpired && (isExport || !existingIds.isEmpty())) {
      throw new IOException(
          "the cluster did not hear from this command for %d s, so its hold on new objects may have expired, and calls may have created objects ahead of the import. Of the file's objects, %d exist, and another run leaves them unchanged: %s"
              .formatted(
                  PHASE_TIMEOUT.toSeconds(),
                  existingIds.size(),
                  existingIds.stream().sorted().limit(MAX_LISTED_ID_COUNT).toList()));
    }
  }

  private void detectExpiry() {
    mayHaveExpired |= System.nanoTime() - renewalNanos >= PHASE_TIMEOUT.toNanos();
  }

  private synchronized void renewPhase() {
    long startNanos = System.nanoTime();
    try {
      renewalClient.sendRequest(
          DataRoute.SET_IMPORT_PHASE, new ShardRequest.SetImportPhase(importId, phase));
      detectExpiry();
      renewalNanos = startNanos;
    } catch (IOException error) {
      LOGGER.warn("Cannot set import phase {} on every shard: {}", phase, error.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public synchronized void close() {
    renewals.shutdown();
    phase = ImportPhase.ENDED;
    renewPhase();
  }
}

package dev.leasehold.admin.data;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the shards about a running import, and renews its {@link ImportPhase} until it is closed.
 * Workers renew it too while this process is connected, so it also outlasts a pause of the process.
 */
public final class ImportSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportSession.class);
  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** A renewal must reach another worker before the phase expires, if its first one is paused. */
  private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(2);

  private static final int MAX_HOLDING_WORKER_COUNT = 3;
  private static final Duration HOLD_TIMEOUT = Duration.ofDays(365);
  private static final int MAX_LISTED_ID_COUNT = 20;

  private final AdminClient adminClient;
  private final DataClient client;
  private final DataClient renewalClient;
  private final long importId = new SecureRandom().nextLong();
  private final ShardRequest.RenewImportPhase renewal = new ShardRequest.RenewImportPhase(importId);
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService holds = Executors.newVirtualThreadPerTaskExecutor();
  private ImportPhase phase = ImportPhase.RESERVING;
  private boolean hasExpired;

  /**
   * When this returns, no object is created until an {@link Importer} has reserved its IDs or the
   * session is closed.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // close() ends the renewals.
  public ImportSession(AdminClient adminClient) throws IOException, InterruptedException {
    this.adminClient = adminClient;
    client = new DataClient(adminClient);
    renewalClient = new DataClient(adminClient, RENEWAL_TIMEOUT);
    DataClient holdClient = new DataClient(adminClient, HOLD_TIMEOUT);
    int holdCount = Math.min(MAX_HOLDING_WORKER_COUNT, adminClient.getUrls().size());
    for (int index = 0; index < holdCount; index++) {
      holds.execute(() -> holdPhase(holdClient));
    }
    try {
      setPhase(ImportPhase.RESERVING);
    } catch (IOException | InterruptedException error) {
      holds.shutdownNow();
      throw error;
    }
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
      importer.checkSkippedLines();
      RuntimeFile runtimeFile = input.runtimeFile();
      if (runtimeFile != null) {
        // No object can run or be created yet, so none does so without its records.
        progressListener.accept("Importing " + runtimeFile.getPath());
        client.sendRequest(
            DataRoute.IMPORT_EXPIRED_PERIODS,
            new ShardRequest.ImportExpiredPeriods(importer.getExpiredPeriods()));
        importRuntimeFile(runtimeFile, progressListener);
      } else if (importer.isExport()) {
        client.sendRequest(
            DataRoute.RECORD_IMPORT,
            new DataRoute.ExportedSettings(importer.computeLinesDigest(), 0, List.of()));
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

  private void importRuntimeFile(RuntimeFile file, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    DataRoute.ExportedSettings settings = file.getSettings();
    file.readRecords(
        page ->
            client.sendRequest(
                DataRoute.IMPORT_RUNTIME_RECORDS,
                new ShardRequest.ImportRuntimeRecords(page.records(), settings.exportDigest())));
    client.sendRequest(DataRoute.RECORD_IMPORT, settings);
    if (!settings.disabledMethods().isEmpty()) {
      progressListener.accept(
          "Disabled by the first run of this import, as in the exported world: "
              + String.join(", ", settings.disabledMethods()));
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
      throws IOException, InterruptedException {
    renewOrRestartPhase(client);
    if (hasExpired && (isExport || !existingIds.isEmpty())) {
      throw new IOException(
          "this command was cut off from a shard, so its hold on new objects expired, and calls may have created objects ahead of the import. Of the file's objects, %d exist: %s"
              .formatted(
                  existingIds.size(),
                  existingIds.stream().sorted().limit(MAX_LISTED_ID_COUNT).toList()));
    }
  }

  private void holdPhase(DataClient holdClient) {
    try {
      while (!holds.isShutdown()) {
        try {
          holdClient.sendRequest(DataRoute.HOLD_IMPORT_PHASE, renewal);
        } catch (IOException error) {
          LOGGER.debug("A worker stopped renewing the import phase: {}", error.getMessage());
          Thread.sleep(RENEWAL_INTERVAL_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void renewOrRestartPhase(DataClient sender) throws IOException, InterruptedException {
    if (phase != ImportPhase.ENDED) {
      try {
        sender.sendRequest(DataRoute.RENEW_IMPORT_PHASE, renewal);
        return;
      } catch (AdminException error) {
        if (!error.getCode().equals(ErrorCode.REFUSED.getWireName())) {
          throw error;
        }
        hasExpired = true;
      }
    }
    sender.sendRequest(
        DataRoute.SET_IMPORT_PHASE, new ShardRequest.SetImportPhase(importId, phase));
  }

  private synchronized void renewPhase() {
    try {
      renewOrRestartPhase(renewalClient);
    } catch (IOException error) {
      LOGGER.warn("Cannot set import phase {} on every shard: {}", phase, error.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public synchronized void close() {
    renewals.shutdown();
    holds.shutdownNow();
    phase = ImportPhase.ENDED;
    renewPhase();
  }
}

package dev.leasehold.store.replication;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.storage.GroupDatabase;
import dev.leasehold.transport.BulkWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a group's checkpoints to its database, in capture order and off the group's loop. Its
 * methods run on that loop.
 */
final class Checkpointer {
  private static final long LOGGED_DURATION_NANOS = 5_000_000_000L;
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);

  private final GroupHost host;
  private final Executor groupExecutor;
  private final Executor blockingExecutor;
  private final Consumer<Throwable> errorHandler;
  private final SerialExecutor writerExecutor;
  private final List<Runnable> memoryWaiters = new ArrayList<>();
  private int incompleteCount;
  private @Nullable GroupDatabase database;
  private CompletableFuture<?> verification = CompletableFuture.completedFuture(null);

  /** Set after a failed write, because later checkpoints contain only the changes made since. */
  private volatile boolean hasFailed;

  /** Work that needs the database to hold exactly one checkpoint. */
  interface DatabaseTask {
    void run(GroupDatabase database) throws IOException;
  }

  Checkpointer(
      GroupHost host,
      Executor groupExecutor,
      Executor blockingExecutor,
      Consumer<Throwable> errorHandler) {
    this.host = host;
    this.groupExecutor = groupExecutor;
    this.blockingExecutor = blockingExecutor;
    this.errorHandler = errorHandler;
    this.writerExecutor = new SerialExecutor(blockingExecutor, errorHandler);
  }

  /** Replaces the state machine with one on {@code newDatabase}. */
  void restoreState(GroupDatabase newDatabase) {
    releaseDatabase();
    database = newDatabase;
    try (StorageView view = newDatabase.createView(errorHandler::accept)) {
      newDatabase.writeChanges(writer -> host.adaptStorage(view, writer));
    }
    host.restoreState(newDatabase.createView(errorHandler::accept));
  }

  /** Closes the state machine. The result completes when pending writes have ended. */
  CompletableFuture<?> releaseDatabase() {
    host.close();
    incompleteCount = 0;
    limitMemory();
    GroupDatabase previous = database;
    database = null;
    return CompletableFuture.allOf(
        verification,
        CompletableFuture.runAsync(
            () -> {
              if (previous != null) {
                previous.close();
              }
            },
            writerExecutor));
  }

  /**
   * Captures and writes a checkpoint, passes a view of it to {@code viewConsumer} on the loop, and
   * runs {@code afterWrite} on the writer's thread. The result tells whether all of that succeeded.
   */
  CompletableFuture<Boolean> writeCheckpoint(
      Consumer<StorageView> viewConsumer, DatabaseTask afterWrite) {
    GroupDatabase target = requireNonNull(database);
    long startNanos = System.nanoTime();
    Checkpoint checkpoint = host.captureCheckpoint();
    incompleteCount++;
    CompletableFuture<Boolean> capture = new CompletableFuture<>();
    BulkWork.runSteps(host.getLoop(), () -> continueCapture(checkpoint, capture));
    return CompletableFuture.supplyAsync(
        () -> {
          if (!capture.join() || hasFailed) {
            return false;
          }
          try {
            long writeStartNanos = System.nanoTime();
            target.writeChanges(checkpoint::writeTo);
            long writeEndNanos = System.nanoTime();
            StorageView view = target.createView(errorHandler::accept);
            groupExecutor.execute(
                () -> {
                  if (target.equals(database)) {
                    checkpoint.complete(view.retain());
                    viewConsumer.accept(view.retain());
                    incompleteCount--;
                    limitMemory();
                  }
                });
            host.getLoop().execute(view::close);
            afterWrite.run(target);
            long endNanos = System.nanoTime();
            if (endNanos - startNanos > LOGGED_DURATION_NANOS) {
              LOGGER.info(
                  "Group {} wrote a checkpoint: {} ms to capture and wait, {} ms to write, {} ms to flush",
                  host.getGroupId(),
                  (writeStartNanos - startNanos) / 1_000_000,
                  (writeEndNanos - writeStartNanos) / 1_000_000,
                  (endNanos - writeEndNanos) / 1_000_000);
            }
            return true;
          } catch (Throwable error) {
            hasFailed = true;
            errorHandler.accept(error);
            return false;
          }
        },
        writerExecutor);
  }

  /**
   * Call this after each entry. It starts a checkpoint once unsaved changes fill their budget, and
   * delays {@code continuation} while they take twice that, so that a slow disk cannot exhaust the
   * heap.
   */
  void continueWithinMemory(Runnable continuation) {
    memoryWaiters.add(continuation);
    limitMemory();
  }

  private void limitMemory() {
    double fraction = host.getUnsavedFraction();
    if (fraction >= 1 && incompleteCount == 0 && !hasFailed) {
      groupExecutor.execute(
          () -> {
            if (incompleteCount == 0) {
              writeCheckpoint(StorageView::close, _ -> {});
            }
          });
    }
    if (fraction < 2) {
      memoryWaiters.forEach(Runnable::run);
      memoryWaiters.clear();
    }
  }

  private boolean continueCapture(Checkpoint checkpoint, CompletableFuture<Boolean> capture) {
    try {
      if (!checkpoint.continueCapture()) {
        capture.complete(true);
      }
    } catch (Throwable error) {
      hasFailed = true;
      capture.complete(false);
      errorHandler.accept(error);
    }
    return !capture.isDone();
  }

  /** Starts {@code verifier} in the background, unless a verification is in progress. */
  void startVerification(DatabaseTask verifier) {
    if (database == null || !verification.isDone()) {
      return;
    }
    GroupDatabase target = database.retain();
    verification =
        CompletableFuture.runAsync(
            () -> {
              try (target) {
                verifier.run(target);
              } catch (IOException error) {
                errorHandler.accept(error);
              }
            },
            blockingExecutor);
  }
}

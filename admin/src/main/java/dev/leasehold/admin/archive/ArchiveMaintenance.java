package dev.leasehold.admin.archive;

import dev.leasehold.store.storage.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Merges layers, and looks for damage in those that new cuts build on. It works beside the
 * follower, because one merge can take longer than the interval between cuts.
 */
final class ArchiveMaintenance {
  private static final long VERIFICATION_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(6);

  private final ArchiveFiles files;
  private final Executor executor;
  private final Consumer<String> warningListener;
  private final Queue<LayerMerge> merges = new ConcurrentLinkedQueue<>();
  private final Queue<Damage> damages = new ConcurrentLinkedQueue<>();

  /** By group ID, the time of the last cut that was verified. */
  private final Map<Integer, Long> verificationTimes = new HashMap<>();

  private volatile boolean isRunning;

  /** One of {@code layers} is damaged. */
  record Damage(int groupId, List<ArchivedCut.Layer> layers, String message) {}

  ArchiveMaintenance(ArchiveFiles files, Executor executor, Consumer<String> warningListener) {
    this.files = files;
    this.executor = executor;
    this.warningListener = warningListener;
  }

  /** Does nothing while earlier work is running, or its results have not been taken. */
  void startWork(ArchivedCut cut) {
    if (isRunning || !merges.isEmpty() || !damages.isEmpty()) {
      return;
    }
    isRunning = true;
    executor.execute(
        () -> {
          try {
            cut.groups().forEach((groupId, group) -> maintainGroup(cut, groupId, group));
          } finally {
            isRunning = false;
          }
        });
  }

  List<LayerMerge> takeMerges() {
    return drainQueue(merges);
  }

  List<Damage> takeDamages() {
    return drainQueue(damages);
  }

  private static <T> List<T> drainQueue(Queue<T> queue) {
    List<T> elements = new ArrayList<>();
    for (T element = queue.poll(); element != null; element = queue.poll()) {
      elements.add(element);
    }
    return elements;
  }

  private void maintainGroup(ArchivedCut cut, int groupId, ArchivedCut.Group group) {
    try {
      Long verifiedMillis = verificationTimes.get(groupId);
      if (verifiedMillis == null
          || Math.abs(cut.timeMillis() - verifiedMillis) >= VERIFICATION_INTERVAL_MILLIS) {
        for (ArchivedCut.Layer layer : group.layers()) {
          LayerStack.verifyContent(files, layer);
        }
        verificationTimes.put(groupId, cut.timeMillis());
      }
      List<ArchivedCut.Layer> selected = LayerMerge.selectLayers(group.layers());
      if (!selected.isEmpty()) {
        merges.add(LayerMerge.mergeLayers(files, groupId, cut.number(), group, selected));
      }
    } catch (CorruptDataException error) {
      damages.add(new Damage(groupId, group.layers(), String.valueOf(error.getMessage())));
    } catch (IOException error) {
      if (!Thread.currentThread().isInterrupted()) {
        warningListener.accept("cannot merge or verify layers: " + error.getMessage());
      }
    }
  }
}

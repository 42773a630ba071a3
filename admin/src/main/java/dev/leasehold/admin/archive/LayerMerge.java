package dev.leasehold.admin.archive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Consecutive layers of a group, and the one that replaces them in later cuts. Merging keeps the
 * number of layers in a cut logarithmic, and lets old files expire. It does not involve the
 * cluster.
 *
 * @param merged empty if no row remains
 */
record LayerMerge(int groupId, List<ArchivedCut.Layer> replaced, List<ArchivedCut.Layer> merged) {
  /**
   * A layer is merged with all newer ones once they have this many times its size. Rewriting it
   * then adds at most an eighth to their cost.
   */
  private static final int SIZE_RATIO = 8;

  /** Returns the layers to merge, which are the newest of {@code layers}, or none. */
  static List<ArchivedCut.Layer> selectLayers(List<ArchivedCut.Layer> layers) {
    int firstIndex = layers.size();
    long newerBytes = 0;
    for (int index = layers.size() - 1; index >= 0; index--) {
      long byteCount = layers.get(index).byteCount();
      // One large layer does not justify its own rewriting, so it takes several.
      if (newerBytes >= SIZE_RATIO * byteCount && layers.size() - index > SIZE_RATIO) {
        firstIndex = index;
      }
      newerBytes += byteCount;
    }
    return layers.subList(firstIndex, layers.size());
  }

  static LayerMerge mergeLayers(
      ArchiveFiles files,
      int groupId,
      long cutNumber,
      ArchivedCut.Group group,
      List<ArchivedCut.Layer> selected)
      throws IOException {
    boolean hasAllLayers = selected.size() == group.layers().size();
    try (LayerStack stack = new LayerStack(files, selected, group.callExpiryMillis());
        LayerWriter writer = new LayerWriter(files, groupId, cutNumber)) {
      for (LayerEntry entry = stack.readEntry(true); entry != null; entry = stack.readEntry(true)) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("the merge was interrupted");
        }
        if (!hasAllLayers || entry.requireComplete() != null) {
          writer.addEntry(entry);
        }
      }
      return new LayerMerge(groupId, selected, writer.finishLayer());
    }
  }

  /** Returns {@code group} unchanged if it no longer has the replaced layers. */
  ArchivedCut.Group replaceLayers(ArchivedCut.Group group) {
    int index = Collections.indexOfSubList(group.layers(), replaced);
    if (index < 0) {
      return group;
    }
    List<ArchivedCut.Layer> layers = new ArrayList<>(group.layers());
    layers.subList(index, index + replaced.size()).clear();
    layers.addAll(index, merged);
    return new ArchivedCut.Group(group.cutId(), group.callExpiryMillis(), layers);
  }
}

package dev.leasehold.admin.archive;

import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.data.BackupManifest;
import dev.leasehold.store.shard.archive.ArchiveRows;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.SortedFileReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive layers of one group as one. It keeps their files open, so the follower may
 * delete them meanwhile. Its memory is one block per layer, and one entry.
 */
final class LayerStack implements AutoCloseable {
  private static final byte[] FIRST_KEY = {};

  /** Newest first. */
  private final List<SortedFileReader> readers = new ArrayList<>();

  private final long callExpiryMillis;

  /** {@code layers} are oldest first. The stack begins at its first entry. */
  LayerStack(ArchiveFiles files, List<ArchivedCut.Layer> layers, long callExpiryMillis)
      throws IOException {
    this.callExpiryMillis = callExpiryMillis;
    try {
      for (ArchivedCut.Layer layer : layers.reversed()) {
        verifySize(files, layer);
        readers.add(new SortedFileReader(files.getLayerPath(layer)));
      }
      seekKey(FIRST_KEY);
    } catch (IOException error) {
      close();
      throw error;
    }
  }

  static void verifySize(ArchiveFiles files, ArchivedCut.Layer layer) throws IOException {
    Path file = files.getLayerPath(layer);
    if (!Files.exists(file)) {
      throw new CorruptDataException(file + " is missing");
    }
    if (Files.size(file) != layer.byteCount()) {
      throw new CorruptDataException(
          "%s is damaged: it has %d bytes; expected %d"
              .formatted(file, Files.size(file), layer.byteCount()));
    }
  }

  /** Reads the whole file. */
  static void verifyContent(ArchiveFiles files, ArchivedCut.Layer layer) throws IOException {
    verifySize(files, layer);
    Path file = files.getLayerPath(layer);
    if (!BackupManifest.computeSha256(file).equals(layer.sha256())) {
      throw new CorruptDataException(file + " is damaged: its SHA-256 differs from its cut's");
    }
  }

  /** Returns the complete entry of {@code key}, or null. The stack must have all layers. */
  @Nullable LayerEntry findEntry(byte[] key) throws IOException {
    LayerEntry entry = null;
    for (SortedFileReader reader : readers) {
      if (entry == null || entry.countInheritedBytes() > 0) {
        reader.seekKey(key);
        entry = addOlderEntry(entry, reader, key, /* readsSegments= */ true);
      }
    }
    return entry == null ? null : entry.requireComplete();
  }

  void seekKey(byte[] fromKey) throws IOException {
    for (SortedFileReader reader : readers) {
      reader.seekKey(fromKey);
    }
  }

  /**
   * Returns the next entry, which may be a deletion, or null at the end. It leaves out expired
   * calls.
   */
  @Nullable LayerEntry readEntry(boolean readsSegments) throws IOException {
    for (byte[] key = findLowestKey(); key != null; key = findLowestKey()) {
      LayerEntry entry = null;
      for (SortedFileReader reader : readers) {
        entry = addOlderEntry(entry, reader, key, readsSegments);
      }
      if (!ArchiveRows.isExpiredCall(key, callExpiryMillis)) {
        return requireNonNull(entry);
      }
    }
    return null;
  }

  private byte @Nullable [] findLowestKey() {
    byte[] lowest = null;
    for (SortedFileReader reader : readers) {
      byte[] key = reader.getKey();
      if (key != null && (lowest == null || Arrays.compareUnsigned(key, lowest) < 0)) {
        lowest = key;
      }
    }
    return lowest;
  }

  /** Moves {@code reader} past {@code key}, and completes {@code newer} from its entry. */
  private static @Nullable LayerEntry addOlderEntry(
      @Nullable LayerEntry newer, SortedFileReader reader, byte[] key, boolean readsSegments)
      throws IOException {
    if (!Arrays.equals(reader.getKey(), key)) {
      return newer;
    }
    boolean isNeeded = newer == null || (readsSegments && newer.countInheritedBytes() > 0);
    LayerEntry entry = isNeeded ? new LayerEntry(key, reader.readValue(), new ArrayList<>()) : null;
    reader.moveNext();
    while (reader.getKey() != null && ArchiveRows.isSegmentKey(reader.getKey())) {
      if (entry != null && readsSegments) {
        entry.segments().add(reader.readValue());
      }
      reader.moveNext();
    }
    if (entry == null) {
      return newer;
    }
    return newer == null ? entry : newer.inheritSegments(entry);
  }

  @Override
  public void close() {
    readers.forEach(SortedFileReader::close);
  }
}

package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.List;
import java.util.function.Consumer;

/** Reads the logs of objects for executors, and holds the limits that pace a bulk transfer. */
final class ImageReader {
  /** The sequencer handles at most this many objects, for about half a millisecond, per step. */
  static final int OBJECTS_PER_STEP = 256;

  /** Keeps the readers' queue short for an object that a call waits for. */
  static final int MAX_OBJECTS_IN_FLIGHT = 4_096;

  private ImageReader() {}

  /** Passes the images of {@code objects} as of now to {@code callback}, in the same order. */
  static void readImages(
      LeaderTerm term,
      ObjectTable table,
      List<StoredObject> objects,
      Consumer<List<ObjectImage>> callback) {
    List<ObjectLogs.PartialImage> partialImages = table.readPartialImages(objects);
    term.readInBackground(
        table.getView(),
        view -> partialImages.stream().map(image -> image.readImage(view)).toList(),
        callback);
  }
}

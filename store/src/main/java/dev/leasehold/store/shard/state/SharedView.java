package dev.leasehold.store.shard.state;

import dev.leasehold.store.group.StorageView;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The latest checkpoint of a shard, from which other threads read ahead for the sequencer. */
final class SharedView {
  // Written by the sequencer, and guarded by this.
  private StorageView view;
  private boolean isClosed;

  /** What a key had in {@code view}. */
  record Value(StorageView view, byte @Nullable [] bytes) {}

  SharedView(StorageView view) {
    this.view = view;
  }

  /** Reads {@code key} from {@code view}, unless {@code earlier} is the result of that. */
  static byte @Nullable [] readValue(
      StorageView view, Supplier<byte[]> key, @Nullable Value earlier) {
    return earlier != null && earlier.view().equals(view) ? earlier.bytes() : view.get(key.get());
  }

  StorageView getView() {
    return view;
  }

  /** Other threads can retain the previous view until this returns. */
  synchronized void replaceView(StorageView newView) {
    view = newView;
  }

  synchronized void close() {
    isClosed = true;
    view.close();
  }

  /** Returns null if the replica has closed or failed. Callable from any thread. */
  @Nullable Value readAhead(byte[] key) {
    StorageView current;
    StorageView retained;
    synchronized (this) {
      if (isClosed) {
        return null;
      }
      current = view;
      retained = view.retain();
    }
    try (retained) {
      return new Value(current, retained.get(key));
    } catch (UncheckedIOException _) {
      // The view has reported the error to its replica, which restarts.
      return null;
    }
  }
}

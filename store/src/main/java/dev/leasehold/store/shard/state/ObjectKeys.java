package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Object IDs as ranges of one buffer, with their handles. The thread that creates an instance looks
 * the handles up, so that the sequencer need not; see {@link ObjectIndex}.
 */
public class ObjectKeys {
  static final ObjectKeys EMPTY = of(List.of());

  final byte[] bytes;
  final int size;

  /** The offset and length of each ID. */
  private final int[] ranges;

  /** Each is {@link ObjectIndex#NO_HANDLE}, a free handle, or the handle of its ID. */
  final int[] handles;

  /** The generation of the index to which {@link #handles} belong. */
  int generation;

  /** The headers that were read ahead because their objects were not in memory. */
  SharedView.@Nullable Value @Nullable [] storedHeaders;

  ObjectKeys(byte[] bytes, int[] ranges) {
    this.bytes = bytes;
    this.ranges = ranges;
    size = ranges.length / 2;
    handles = new int[size];
  }

  public static ObjectKeys of(List<String> objectIds) {
    ByteWriter output = new ByteWriter(16 * objectIds.size());
    int[] ranges = new int[2 * objectIds.size()];
    for (int index = 0; index < objectIds.size(); index++) {
      byte[] id = objectIds.get(index).getBytes(UTF_8);
      ranges[2 * index] = output.size();
      ranges[2 * index + 1] = id.length;
      output.writeRaw(id, 0, id.length);
    }
    return new ObjectKeys(output.getBuffer(), ranges);
  }

  public final int size() {
    return size;
  }

  /** Callable from any thread. */
  public final String getObjectId(int index) {
    return new String(bytes, getIdOffset(index), getIdLength(index), UTF_8);
  }

  final int getIdOffset(int index) {
    return ranges[2 * index];
  }

  final int getIdLength(int index) {
    return ranges[2 * index + 1];
  }

  final boolean hasId(int index, byte @Nullable [] id) {
    int offset = getIdOffset(index);
    return id != null
        && Arrays.equals(bytes, offset, offset + getIdLength(index), id, 0, id.length);
  }

  final byte[] copyId(int index) {
    return Arrays.copyOfRange(bytes, getIdOffset(index), getIdOffset(index) + getIdLength(index));
  }
}

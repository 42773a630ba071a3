package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.release.PlayerAccess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entities of one zone's spatial view, or their changes since the previous update, as the
 * payload of a {@link ViewMessage}. A gateway gets one per frame, for all its clients.
 *
 * <p>{@code changes} edits the zone's ordered list of entities. It is a sequence of operations,
 * each beginning with a header: the number of unchanged entities before it, shifted left by {@link
 * #FLAG_BITS}, plus flags. The flags announce, in this order, an ID, the difference of each
 * coordinate, and the other properties as a JSON object. {@link #ADDED} entities follow all others.
 *
 * @param frameMillis the Unix time at which the frame was due
 * @param access that of players, under the release that the zone runs
 */
public record SpatialUpdate(
    long frameMillis,
    int frameIntervalMillis,
    double radius,
    @Nullable PlayerAccess access,
    List<String> neighborIds,
    byte[] changes) {
  public static final Codec<SpatialUpdate> CODEC = Codec.of(SpatialUpdate.class);

  /** The properties of a {@code position}. The flag of each is 1 shifted left by its index. */
  public static final List<String> COORDINATES = List.of("x", "y", "z", "heading");

  /** The size of {@link #COORDINATES}. */
  public static final int COORDINATE_COUNT = 4;

  /** A coordinate is sent as an integer, after multiplication by this. */
  public static final int SCALE = 100;

  /** The first coordinate of an entity that has no valid position, and so is not visible. */
  public static final int NO_POSITION = Integer.MIN_VALUE;

  public static final int PROPERTIES = 1 << 4;
  public static final int ADDED = 1 << 5;
  public static final int REMOVED = 1 << 6;
  public static final int FLAG_BITS = 7;
  public static final int MAX_NEIGHBOR_COUNT = 32;

  /** Returns the flags of the coordinates that differ. */
  public static int compareCoordinates(
      int[] previous, int previousOffset, int[] next, int nextOffset) {
    int flags = 0;
    for (int index = 0; index < COORDINATE_COUNT; index++) {
      flags |= previous[previousOffset + index] == next[nextOffset + index] ? 0 : 1 << index;
    }
    return flags;
  }

  /** Writes each difference that is not 0, as a zigzag integer. */
  public static void writeDifferences(
      ByteWriter output, int[] previous, int previousOffset, int[] next, int nextOffset) {
    for (int index = 0; index < COORDINATE_COUNT; index++) {
      long difference = (long) next[nextOffset + index] - previous[previousOffset + index];
      if (difference != 0) {
        output.writeLong((difference << 1) ^ (difference >> 63));
      }
    }
  }

  /** Adds what {@link #writeDifferences} wrote to {@code coordinates}. */
  public static void applyDifferences(ByteReader input, int flags, int[] coordinates, int offset) {
    for (int index = 0; index < COORDINATE_COUNT; index++) {
      if ((flags & (1 << index)) != 0) {
        long encoded = input.readLong();
        coordinates[offset + index] += (int) ((encoded >>> 1) ^ -(encoded & 1));
      }
    }
  }
}

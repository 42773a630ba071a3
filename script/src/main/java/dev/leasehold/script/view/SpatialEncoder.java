package dev.leasehold.script.view;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.SpatialUpdate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the value of a spatial view's query, which is an array of the entities and the neighbors,
 * for a {@link SpatialUpdate}. An entity that has not changed costs one comparison.
 */
@SuppressWarnings("ReferenceEquality") // Unchanged containers keep their identity.
public final class SpatialEncoder {
  private static final String POSITION = "position";
  private static final int SAMPLE_COUNT = 31;
  private static final JsonContainer EMPTY = new JsonContainer(new String[0], new Object[0]);

  private final ByteWriter output = new ByteWriter();
  private final int[] previousCoordinates = new int[SpatialUpdate.COORDINATES.size()];
  private final int[] nextCoordinates = new int[SpatialUpdate.COORDINATES.size()];
  private long unchangedCount;

  // The keys of the latest entity and position, which most others share.
  private String @Nullable [] entityKeys;
  private int positionIndex;
  private String @Nullable [] positionKeys;

  /** For each of {@link #positionKeys}, its index in {@link SpatialUpdate#COORDINATES}, or -1. */
  private int[] axes = {};

  private SpatialEncoder() {}

  /** Returns why {@code value} is not that of a spatial view of {@code typeName}, or null. */
  public static @Nullable String findError(ViewValue value, String typeName) {
    Object[] parts = ((JsonContainer) value.root).values;
    if (!(parts[0] instanceof JsonContainer entities) || entities.keys == null) {
      return "entities must return an object with a property for each entity";
    }
    return parts[1] instanceof JsonContainer neighbors
            && neighbors.keys == null
            && neighbors.values.length <= SpatialUpdate.MAX_NEIGHBOR_COUNT
            && Arrays.stream(neighbors.values)
                .allMatch(
                    id ->
                        id instanceof String text
                            && ObjectIds.isValid(text)
                            && ObjectIds.getType(text).equals(typeName))
        ? null
        : "neighbors must return an array of at most %d IDs of the type %s"
            .formatted(SpatialUpdate.MAX_NEIGHBOR_COUNT, typeName);
  }

  /** Requires that {@link #findError} returns null. */
  public static List<String> listNeighborIds(ViewValue value) {
    return Arrays.stream(getPart(value, 1).values).map(String.class::cast).distinct().toList();
  }

  /** Returns {@link SpatialUpdate#changes}, from an empty list if {@code previous} is null. */
  public static byte[] encodeChanges(@Nullable ViewValue previous, ViewValue next) {
    SpatialEncoder encoder = new SpatialEncoder();
    encoder.writeChanges(previous == null ? EMPTY : getPart(previous, 0), getPart(next, 0));
    return encoder.output.toByteArray();
  }

  /** Returns the median x of a few of the entities that have a position, or 0. */
  public static double estimateMedianX(ViewValue value) {
    int[] coordinates = new int[SpatialUpdate.COORDINATE_COUNT];
    Object[] entities = getPart(value, 0).values;
    int[] samples = new int[Math.min(entities.length, SAMPLE_COUNT)];
    SpatialEncoder encoder = new SpatialEncoder();
    int count = 0;
    for (int index = 0; index < samples.length; index++) {
      encoder.readCoordinates(
          toObject(entities[index * entities.length / samples.length]), coordinates);
      if (coordinates[0] != SpatialUpdate.NO_POSITION) {
        samples[count++] = coordinates[0];
      }
    }
    Arrays.sort(samples, 0, count);
    return count == 0 ? 0 : (double) samples[count / 2] / SpatialUpdate.SCALE;
  }

  private static JsonContainer getPart(ViewValue value, int index) {
    return (JsonContainer) ((JsonContainer) value.root).values[index];
  }

  /** An object gets new keys at its end. Keys in another order are removed and added again. */
  private void writeChanges(JsonContainer previous, JsonContainer next) {
    String[] previousIds = requireNonNull(previous.keys);
    String[] nextIds = requireNonNull(next.keys);
    int nextIndex = 0;
    for (int index = 0; index < previousIds.length; index++) {
      if (nextIndex == nextIds.length || !previousIds[index].equals(nextIds[nextIndex])) {
        writeHeader(SpatialUpdate.REMOVED);
      } else if (previous.values[index] == next.values[nextIndex++]) {
        unchangedCount++;
      } else {
        JsonContainer entity = toObject(previous.values[index]);
        readCoordinates(entity, previousCoordinates);
        writeEntity(null, entity, toObject(next.values[nextIndex - 1]));
      }
    }
    Arrays.fill(previousCoordinates, 0);
    for (; nextIndex < nextIds.length; nextIndex++) {
      writeEntity(nextIds[nextIndex], EMPTY, toObject(next.values[nextIndex]));
    }
  }

  private void writeEntity(@Nullable String addedId, JsonContainer previous, JsonContainer next) {
    readCoordinates(next, nextCoordinates);
    boolean hasNewProperties = addedId != null || !hasEqualProperties(previous, next);
    int flags =
        SpatialUpdate.compareCoordinates(previousCoordinates, 0, nextCoordinates, 0)
            | (hasNewProperties ? SpatialUpdate.PROPERTIES : 0)
            | (addedId != null ? SpatialUpdate.ADDED : 0);
    if (flags == 0) {
      unchangedCount++;
      return;
    }
    writeHeader(flags);
    if (addedId != null) {
      output.writeString(addedId);
    }
    SpatialUpdate.writeDifferences(output, previousCoordinates, 0, nextCoordinates, 0);
    if (hasNewProperties) {
      output.writeBytes(ViewValue.writeJson(omitPosition(next)));
    }
  }

  private void writeHeader(int flags) {
    output.writeLong(unchangedCount << SpatialUpdate.FLAG_BITS | flags);
    unchangedCount = 0;
  }

  private static JsonContainer toObject(Object value) {
    return value instanceof JsonContainer container && container.keys != null ? container : EMPTY;
  }

  /** A position may come from a player, so an invalid one hides only its own entity. */
  private void readCoordinates(JsonContainer entity, int[] coordinates) {
    JsonContainer position =
        findPosition(entity) < 0 ? EMPTY : toObject(entity.values[positionIndex]);
    if (position.keys != positionKeys) {
      positionKeys = requireNonNull(position.keys);
      axes = new int[positionKeys.length];
      for (int index = 0; index < axes.length; index++) {
        axes[index] = SpatialUpdate.COORDINATES.indexOf(positionKeys[index]);
      }
    }
    Arrays.fill(coordinates, 0);
    boolean isValid = position != EMPTY;
    for (int index = 0; index < axes.length; index++) {
      int axis = axes[index];
      if (axis >= 0) {
        double scaled =
            position.values[index] instanceof Number number
                ? Math.rint(number.doubleValue() * SpatialUpdate.SCALE)
                : Double.NaN;
        isValid &= Math.abs(scaled) <= Integer.MAX_VALUE;
        coordinates[axis] = (int) scaled;
      }
    }
    if (!isValid) {
      coordinates[0] = SpatialUpdate.NO_POSITION;
    }
  }

  private int findPosition(JsonContainer entity) {
    if (entity.keys != entityKeys) {
      entityKeys = requireNonNull(entity.keys);
      positionIndex = Arrays.asList(entityKeys).indexOf(POSITION);
    }
    return positionIndex;
  }

  private boolean hasEqualProperties(JsonContainer previous, JsonContainer next) {
    if (!Arrays.equals(previous.keys, next.keys)) {
      return false;
    }
    int skippedIndex = findPosition(next);
    for (int index = 0; index < next.values.length; index++) {
      if (index != skippedIndex && !previous.values[index].equals(next.values[index])) {
        return false;
      }
    }
    return true;
  }

  private JsonContainer omitPosition(JsonContainer entity) {
    int skippedIndex = findPosition(entity);
    int[] indexes =
        IntStream.range(0, entity.values.length).filter(index -> index != skippedIndex).toArray();
    return new JsonContainer(
        Arrays.stream(indexes)
            .mapToObj(index -> requireNonNull(entity.keys)[index])
            .toArray(String[]::new),
        Arrays.stream(indexes).mapToObj(index -> entity.values[index]).toArray());
  }
}

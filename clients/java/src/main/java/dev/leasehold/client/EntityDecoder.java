package dev.leasehold.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns the binary updates of one watch of a spatial view into a snapshot and JSON Patches. */
public final class EntityDecoder {
  // The flags of an operation. The lower bits are those of the coordinates.
  private static final int PROPERTIES = 16;
  private static final int ADDED = 32;
  private static final int REMOVED = 64;
  private static final int FLAG_BITS = 7;
  private static final double SCALE = 100;
  private static final List<String> COORDINATES = List.of("x", "y", "z", "heading");

  private static final class Entity {
    final String path;
    final long[] coordinates = new long[COORDINATES.size()];

    Entity(String id) {
      path = "/" + id.replace("~", "~0").replace("/", "~1");
    }
  }

  private final Map<Long, Entity> entitiesBySlot = new HashMap<>();
  private boolean hasSnapshot;

  /**
   * Returns the members {@code version}, and {@code value} or {@code patch}, as in a text update.
   * {@code zoneId} is added when the watch has followed its entity to another zone.
   */
  public ObjectNode decodeUpdate(ByteBuffer changes) {
    ObjectNode update = Json.MAPPER.createObjectNode().put("version", readInteger(changes));
    ArrayNode patch = Json.MAPPER.createArrayNode();
    while (changes.hasRemaining()) {
      long header = readInteger(changes);
      int flags = (int) header & ((1 << FLAG_BITS) - 1);
      if (flags == (ADDED | REMOVED)) {
        update.put("zoneId", readText(changes));
      } else {
        readOperation(changes, header >>> FLAG_BITS, flags, patch.addObject());
      }
    }
    if (hasSnapshot) {
      return update.set("patch", patch);
    }
    hasSnapshot = true;
    return update.set("value", JsonPatch.applyPatch(Json.MAPPER.createObjectNode(), patch));
  }

  private void readOperation(ByteBuffer input, long slot, int flags, ObjectNode operation) {
    if ((flags & ADDED) != 0) {
      entitiesBySlot.put(slot, new Entity(readText(input)));
    }
    Entity entity = requireNonNull(entitiesBySlot.get(slot));
    if ((flags & REMOVED) != 0) {
      operation.put("op", "remove").put("path", entity.path);
      return;
    }
    ObjectNode position = Json.MAPPER.createObjectNode();
    for (int axis = 0; axis < COORDINATES.size(); axis++) {
      long zigzag = (flags & (1 << axis)) != 0 ? readInteger(input) : 0;
      entity.coordinates[axis] += (zigzag >>> 1) ^ -(zigzag & 1);
      position.put(COORDINATES.get(axis), entity.coordinates[axis] / SCALE);
    }
    operation.put("op", (flags & ADDED) != 0 ? "add" : "replace");
    if ((flags & PROPERTIES) == 0) {
      operation.put("path", entity.path + "/position").set("value", position);
      return;
    }
    try {
      ObjectNode properties = (ObjectNode) Json.parseText(readText(input));
      operation.put("path", entity.path).set("value", properties.set("position", position));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads an unsigned LEB128 integer. */
  private static long readInteger(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static String readText(ByteBuffer input) {
    byte[] text = new byte[Math.toIntExact(readInteger(input))];
    input.get(text);
    return new String(text, UTF_8);
  }
}

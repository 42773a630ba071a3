package dev.leasehold.admin.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.object.log.ObjectDescription;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes single objects of an archived cut. */
public final class ArchivedObjects {
  private ArchivedObjects() {}

  /** Returns the fields of a live inspection, with {@code cutTime} instead of the worker. */
  public static JsonNode inspectObject(CutReader cut, String objectId) throws IOException {
    ObjectImage image = findImage(cut, objectId);
    if (image == null || (image.header().flags() & ObjectFlags.EXISTS) == 0) {
      throw createAbsenceError(cut, objectId, image);
    }
    ObjectHeader header = image.header();
    ObjectLog log = ObjectLog.load(objectId, image.log());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = AdminClient.JSON.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("id", objectId);
      json.writeStringField("cutTime", cut.getTime());
      json.writeNumberField("version", log.getVersion());
      json.writeNumberField("epoch", header.epoch());
      json.writeNumberField("release", header.release());
      json.writeNumberField("tickNumber", header.tickNumber());
      json.writeBooleanField("ticking", (header.flags() & ObjectFlags.TICKING) != 0);
      ObjectDescription.writeFields(log, Integer.MAX_VALUE, json);
      json.writeEndObject();
    }
    return AdminClient.JSON.readTree(output.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} if {@code objectId} is malformed. */
  static @Nullable ObjectImage findImage(CutReader cut, String objectId) throws IOException {
    if (!ObjectIds.isValid(objectId)) {
      throw new IllegalArgumentException(
          "ID (%s) must be %s".formatted(objectId, ObjectIds.SYNTAX));
    }
    return cut.findObject(objectId);
  }

  static IOException createAbsenceError(
      CutReader cut, String objectId, @Nullable ObjectImage image) {
    boolean hasExisted =
        image != null
            && (image.header().flags() & (ObjectFlags.EXISTS | ObjectFlags.DESTROYED)) != 0;
    return new IOException(
        "%s %s the cut of %s"
            .formatted(objectId, hasExisted ? "was destroyed before" : "is not in", cut.getTime()));
  }
}

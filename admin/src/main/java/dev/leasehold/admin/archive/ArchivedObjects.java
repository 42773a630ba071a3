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

/** Decodes single objects of an archived cut. */
public final class ArchivedObjects {
  private ArchivedObjects() {}

  /** Returns the fields of a live inspection, with {@code cutTime} instead of the worker. */
  public static JsonNode inspectObject(CutReader cut, String objectId) throws IOException {
    ObjectImage image = readExistingObject(cut, objectId);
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

  /** Throws unless the object existed in {@code cut}. */
  static ObjectImage readExistingObject(CutReader cut, String objectId) throws IOException {
    if (!ObjectIds.isValid(objectId)) {
      throw new IllegalArgumentException(
          "ID (%s) must be %s".formatted(objectId, ObjectIds.SYNTAX));
    }
    ObjectImage image = cut.findObject(objectId);
    int flags = image == null ? 0 : image.header().flags();
    if (image == null || (flags & ObjectFlags.EXISTS) == 0) {
      throw new IOException(
          "%s %s the cut of %s"
              .formatted(
                  objectId,
                  (flags & ObjectFlags.DESTROYED) != 0 ? "was destroyed before" : "is not in",
                  cut.getTime()));
    }
    return image;
  }
}

package dev.leasehold.admin.data;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Audits custody over a consistent cut of a live cluster. */
public final class Auditor {
  private Auditor() {}

  public static AuditReport auditWorld(AdminClient client, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    return auditWorld(client, progressListener, (_, _) -> {});
  }

  /**
   * Also shows each stored object to {@code visitor}, from several threads, before open exchanges
   * are settled.
   */
  public static AuditReport auditWorld(
      AdminClient client,
      Consumer<String> progressListener,
      BiConsumer<ObjectHeader, ObjectLog> visitor)
      throws IOException, InterruptedException {
    AssetAudit audit = new AssetAudit();
    Progress progress = new Progress(progressListener, "Read", "objects");
    try (WorldCut cut = new WorldCut(client)) {
      cut.runOnAllShards(
          shardId -> {
            WorldCut.ObjectCursor cursor = cut.openObjects(shardId);
            while (cursor.moveNext()) {
              ObjectHeader header = cursor.getCurrent().header();
              ObjectLog log = loadLog(cursor.getCurrent());
              visitor.accept(header, log);
              synchronized (audit) {
                addObject(audit, header, log);
              }
              progress.addCount(1);
            }
          });
    }
    return audit.createReport();
  }

  /** Returns the ambiguity of the object's state, or null if it has none. */
  static @Nullable String addObject(AssetAudit audit, ObjectHeader header, ObjectLog log) {
    audit.addObject(
        header.objectId(), (header.flags() & ObjectFlags.EXISTS) != 0, log.getExchanges());
    try {
      String ambiguity = log.getScript().findStateAmbiguity();
      if (ambiguity != null) {
        audit.addViolation("ambiguous_state", header.objectId(), ambiguity);
        return ambiguity;
      }
    } catch (DecodingException error) {
      audit.addViolation(
          "unreadable_state",
          header.objectId(),
          "has state that cannot be decoded: " + error.getMessage());
    }
    return null;
  }

  /** Ignores the log of a reserved ID, of which an import may have written only a part. */
  static ObjectLog loadLog(ObjectImage image) {
    boolean isReserved = (image.header().flags() & ObjectFlags.IMPORT_RESERVED) != 0;
    return ObjectLog.load(image.header().objectId(), isReserved ? List.of() : image.log());
  }
}

package dev.leasehold.admin.data;

import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.concurrent.OrderedTasks;
import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.shard.ObjectHeader;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Audits custody over a consistent cut of a live cluster. */
public final class Auditor {
  private Auditor() {}

  public static AuditReport auditWorld(AdminClient client, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    return auditWorld(client, progressListener, (_, _) -> {});
  }

  /**
   * Also shows each stored object to {@code visitor}, before open exchanges are settled. If the cut
   * is lost, it shows all objects of another.
   */
  public static AuditReport auditWorld(
      AdminClient client,
      Consumer<String> progressListener,
      BiConsumer<ObjectHeader, ObjectLog> visitor)
      throws IOException, InterruptedException {
    return CutRetries.runWithRetries(
        progressListener, () -> auditCut(client, progressListener, visitor));
  }

  private static AuditReport auditCut(
      AdminClient client,
      Consumer<String> progressListener,
      BiConsumer<ObjectHeader, ObjectLog> visitor)
      throws IOException, InterruptedException {
    AssetAudit audit = new AssetAudit();
    Progress progress = new Progress(progressListener, "Read", "objects");
    try (WorldCut cut = new WorldCut(client);
        var tasks =
            new OrderedTasks<>(
                AuditedObject::decodeImage,
                object -> {
                  visitor.accept(object.image().header(), object.log());
                  object.addTo(audit);
                  progress.addCount(1);
                })) {
      cut.visitObjects((_, image) -> tasks.submitElement(image, image.countLogBytes()));
      tasks.handleRemainingResults();
    }
    return audit.createReport();
  }
}

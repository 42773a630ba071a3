package dev.leasehold.admin.data;

import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One object of a cut, after the checks that need no other object. */
record AuditedObject(
    ObjectImage image, ObjectLog log, @Nullable String ambiguity, @Nullable String decodingError) {
  /** Ignores the log of a reserved ID, of which an import may have written only a part. */
  static AuditedObject decodeImage(ObjectImage image) {
    boolean isReserved = (image.header().flags() & ObjectFlags.IMPORT_RESERVED) != 0;
    ObjectLog log = ObjectLog.load(image.header().objectId(), isReserved ? List.of() : image.log());
    try {
      return new AuditedObject(image, log, log.getScript().findStateAmbiguity(), null);
    } catch (DecodingException error) {
      return new AuditedObject(image, log, null, String.valueOf(error.getMessage()));
    }
  }

  boolean exists() {
    return (image.header().flags() & ObjectFlags.EXISTS) != 0;
  }

  /** Returns the object's index in {@code audit}. */
  int addTo(AssetAudit audit) {
    String objectId = image.header().objectId();
    int index = audit.addObject(objectId, exists(), log.getExchanges());
    if (ambiguity != null) {
      audit.addViolation("ambiguous_state", objectId, ambiguity);
    }
    if (decodingError != null) {
      audit.addViolation(
          "unreadable_state", objectId, "has state that cannot be decoded: " + decodingError);
    }
    return index;
  }
}

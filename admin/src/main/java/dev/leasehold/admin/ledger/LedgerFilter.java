package dev.leasehold.admin.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ObjectIds;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects entries of the ledger feed. Both times are inclusive, and null matches everything. */
public record LedgerFilter(
    long sinceMillis,
    long untilMillis,
    @Nullable String objectId,
    @Nullable String method,
    @Nullable String caller,
    @Nullable String callId) {
  public LedgerFilter {
    if (sinceMillis > untilMillis) {
      throw new IllegalArgumentException("--since must not be after --until");
    }
    if (objectId != null && !ObjectIds.isValid(objectId)) {
      throw new IllegalArgumentException(
          "--object (%s) must be %s".formatted(objectId, ObjectIds.SYNTAX));
    }
    if (method != null && method.indexOf('.') < 1) {
      throw new IllegalArgumentException(
          "--method (%s) must have the form TYPE.METHOD".formatted(method));
    }
  }

  boolean overlapsPeriod(long firstMillis, long lastMillis) {
    return firstMillis <= untilMillis && lastMillis >= sinceMillis;
  }

  boolean matchesEntry(JsonNode entry) {
    long timeMillis = entry.path("timeMs").asLong();
    JsonNode data = entry.path("data");
    return overlapsPeriod(timeMillis, timeMillis)
        && (method == null || method.equals(data.path("method").textValue()))
        && (caller == null || caller.equals(data.path("caller").textValue()))
        && (callId == null
            || CallIds.normalize(callId).equals(CallIds.normalize(data.path("callId").asText(""))))
        && (objectId == null
            || streamObjectIds(entry).anyMatch(id -> objectId.equals(id.textValue())));
  }

  private static Stream<JsonNode> streamObjectIds(JsonNode entry) {
    JsonNode data = entry.path("data");
    return Stream.concat(
        Stream.of(entry.path("object")),
        Stream.concat(data.path("moves").valueStream(), data.path("transfers").valueStream())
            .flatMap(leg -> Stream.of(leg.path("item"), leg.path("from"), leg.path("to"))));
  }
}

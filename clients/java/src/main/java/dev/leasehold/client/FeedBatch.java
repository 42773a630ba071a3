package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * The part of a feed that begins at {@code firstOffset}: either {@code entries}, or {@code
 * missedCount} entries that are no longer retained.
 */
public record FeedBatch(long firstOffset, List<Entry> entries, long missedCount) {
  /**
   * One {@code ctx.publish}.
   *
   * @param id the same in every delivery of the entry, and never reused
   * @param objectId the publishing object
   */
  public record Entry(String id, long offset, String objectId, Instant time, JsonNode data) {}
}

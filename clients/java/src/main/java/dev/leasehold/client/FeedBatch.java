package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/** The part of a feed that begins at {@code firstOffset}. */
public record FeedBatch(long firstOffset, List<Entry> entries) {
  /**
   * One {@code ctx.publish}.
   *
   * @param id the same in every delivery of the entry, and never reused
   * @param objectId the publishing object
   */
  public record Entry(String id, long offset, String objectId, Instant time, JsonNode data) {}
}

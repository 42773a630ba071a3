package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of an index.
 *
 * @param cursor null on the last page
 */
public record FindResult(List<Entry> objects, @Nullable String cursor) {
  /** An object's ID, and the parts of its key. */
  public record Entry(String id, List<JsonNode> key) {}
}

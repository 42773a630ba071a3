package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** What a {@link Watch} delivers. */
public sealed interface ViewUpdate {
  /**
   * The view at the object's committed {@code version}. For a spatial view, that is the frame's
   * Unix time in milliseconds.
   *
   * @param value must not be modified, because it shares its unchanged parts with other values
   * @param patch the JSON Patch (RFC 6902) from the listener's previous value; null after a
   *     snapshot, and if the listener has fallen behind
   */
  record Change(JsonNode value, @Nullable JsonNode patch, long version) implements ViewUpdate {
    /** Binds the value to {@code type} with Jackson, ignoring unknown properties. */
    public <T> T convertTo(Class<T> type) {
      return Json.MAPPER.convertValue(value, type);
    }
  }

  /** The watch has ended, for example because the view refused. Nothing follows. */
  record Failure(LeaseholdException error) implements ViewUpdate {}
}

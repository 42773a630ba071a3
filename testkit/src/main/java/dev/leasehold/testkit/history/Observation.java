package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A prefix of an object's log that was the whole log at some instant in an interval.
 *
 * @param source names the operation or event that reported it
 */
record Observation(
    String object, int length, long digest, long startMicros, long endMicros, String source) {
  static Observation parse(JsonNode node, long startMicros, long endMicros, String source) {
    return new Observation(
        node.path("object").asText(),
        node.path("length").asInt(),
        node.path("digest").asLong(),
        startMicros,
        endMicros,
        source);
  }
}

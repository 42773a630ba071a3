package dev.leasehold.testkit.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * One client command or query. Every attempt of it carries the same {@code callId}.
 *
 * @param token unique in a history; the log entries that the operation causes begin with it
 * @param object the ID of the called object
 */
public record Operation(
    String token, String callId, String object, String method, JsonNode arguments) {
  /** Returns whether {@code method} is read-only, so that each attempt may see newer state. */
  @JsonIgnore
  public boolean isQuery() {
    return method.equals("read") || method.equals("readThrough");
  }

  /** Returns {@code arguments} as UTF-8 JSON. */
  public byte[] encodeArguments() {
    return arguments.toString().getBytes(StandardCharsets.UTF_8);
  }

  String getText(String argumentName) {
    return arguments.path(argumentName).asText();
  }

  List<String> getTextList(String argumentName) {
    return arguments.path(argumentName).valueStream().map(JsonNode::asText).toList();
  }
}

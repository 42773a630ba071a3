package dev.leasehold.client;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Applies the operations of JSON Patch (RFC 6902) that views use: add, remove and replace. */
public final class JsonPatch {
  private JsonPatch() {}

  /**
   * Returns the patched document, without modifying {@code document} or {@code patch}. It copies
   * the containers on the operations' paths, each once, and shares all others.
   */
  public static JsonNode applyPatch(JsonNode document, JsonNode patch) {
    ArrayNode holder = Json.MAPPER.createArrayNode().add(document);
    Set<JsonNode> copies = Collections.newSetFromMap(new IdentityHashMap<>());
    for (JsonNode operation : patch) {
      JsonNode parent = holder;
      JsonPointer pointer = JsonPointer.compile("/0" + operation.path("path").asText());
      for (; !pointer.tail().matches(); pointer = pointer.tail()) {
        JsonNode child =
            parent.isArray()
                ? parent.required(pointer.getMatchingIndex())
                : parent.required(pointer.getMatchingProperty());
        if (!copies.contains(child)) {
          child =
              child instanceof ArrayNode array
                  ? Json.MAPPER.createArrayNode().addAll(array)
                  : Json.MAPPER.createObjectNode().setAll((ObjectNode) child);
          copies.add(child);
          applyOperation("replace", parent, pointer, child);
        }
        parent = child;
      }
      applyOperation(operation.path("op").asText(), parent, pointer, operation.path("value"));
    }
    return holder.get(0);
  }

  /** Changes the entry of {@code parent} that the first token of {@code pointer} names. */
  private static void applyOperation(
      String name, JsonNode parent, JsonPointer pointer, JsonNode value) {
    if (parent instanceof ArrayNode array) {
      switch (name) {
        case "add" -> array.insert(pointer.getMatchingIndex(), value);
        case "remove" -> array.remove(pointer.getMatchingIndex());
        default -> array.set(pointer.getMatchingIndex(), value);
      }
    } else if (name.equals("remove")) {
      ((ObjectNode) parent).remove(pointer.getMatchingProperty());
    } else {
      ((ObjectNode) parent).set(pointer.getMatchingProperty(), value);
    }
  }
}

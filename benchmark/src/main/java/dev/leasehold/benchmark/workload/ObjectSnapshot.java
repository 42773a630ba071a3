package dev.leasehold.benchmark.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of an inspected object that the benchmark checks.
 *
 * @param counters the state's top-level numbers
 * @param room the room of a player or orc, otherwise empty
 * @param members a room's occupants, or the auction house's listed items with their highest bids
 * @param hasReservations whether an exchange has set any of its items or gold aside
 */
public record ObjectSnapshot(
    long tickNumber,
    Map<String, Long> counters,
    String room,
    Map<String, Integer> members,
    List<String> inventory,
    long gold,
    boolean hasReservations) {

  static ObjectSnapshot parseInspection(JsonNode inspection) {
    JsonNode state = inspection.required("state");
    Map<String, Long> counters = new HashMap<>();
    for (Map.Entry<String, JsonNode> field : state.properties()) {
      if (field.getValue().isNumber()) {
        counters.put(field.getKey(), field.getValue().longValue());
      }
    }
    Map<String, Integer> members = new HashMap<>();
    JsonNode entries = state.path(state.has("listings") ? "listings" : "occupants");
    for (JsonNode entry : entries.isArray() ? entries : entries.path("$sortedMap")) {
      members.put(entry.get(0).textValue(), entry.get(1).path("bid").intValue());
    }
    return new ObjectSnapshot(
        inspection.required("tickNumber").longValue(),
        Map.copyOf(counters),
        state.path("room").asText(),
        members.isEmpty() ? Map.of() : members,
        inspection.required("inventory").valueStream().map(JsonNode::textValue).toList(),
        inspection.required("balances").path("gold").longValue(),
        !inspection.required("reserved").isEmpty()
            || inspection.required("reservedBalances").path("gold").longValue() != 0);
  }

  public long getCounter(String name) {
    return counters.getOrDefault(name, 0L);
  }
}

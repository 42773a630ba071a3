package dev.leasehold.admin.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds up ledger entries. An object gains what it mints or receives, less what it burns or gives. A
 * method or caller gains what the world does, so its transfers count as 0.
 */
public final class LedgerTotals {
  private final String field;
  private final Map<Key, Total> totals = new LinkedHashMap<>();

  /** {@code currency} is null for items. */
  private record Key(@Nullable String group, @Nullable String currency) {}

  private record Total(BigInteger gain, long changeCount) {
    Total addTotal(Total other) {
      return new Total(gain.add(other.gain), changeCount + other.changeCount);
    }
  }

  public LedgerTotals(String field) {
    if (!List.of("object", "method", "caller").contains(field)) {
      throw new IllegalArgumentException(
          "--group-by (%s) must be object, method or caller".formatted(field));
    }
    this.field = field;
  }

  public void addEntry(JsonNode entry) {
    JsonNode data = entry.path("data");
    if (data.has("currency")) {
      String objectId = entry.path("object").asText();
      boolean isMint = data.path("kind").asText().equals("mint");
      addLeg(data, data, isMint ? null : objectId, isMint ? objectId : null);
    }
    for (JsonNode legs : List.of(data.path("moves"), data.path("transfers"))) {
      legs.forEach(
          leg -> addLeg(data, leg, leg.path("from").textValue(), leg.path("to").textValue()));
    }
  }

  private void addLeg(JsonNode data, JsonNode leg, @Nullable String from, @Nullable String to) {
    String currency = leg.path("currency").textValue();
    long amount = currency == null ? 1 : leg.path("amount").asLong();
    if (!field.equals("object")) {
      addGain(
          new Key(data.path(field).textValue(), currency),
          (to == null ? 0 : amount) - (from == null ? 0 : amount));
      return;
    }
    if (from != null) {
      addGain(new Key(from, currency), -amount);
    }
    if (to != null) {
      addGain(new Key(to, currency), amount);
    }
  }

  private void addGain(Key key, long amount) {
    totals.merge(key, new Total(BigInteger.valueOf(amount), 1), Total::addTotal);
  }

  /** Returns the largest gains first. A row without {@code currency} counts items. */
  public List<JsonNode> listRows() {
    return totals.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparing(Total::gain).reversed()))
        .<JsonNode>map(
            total ->
                JsonNodeFactory.instance
                    .objectNode()
                    .put(field, total.getKey().group())
                    .put("currency", total.getKey().currency())
                    .put("gain", total.getValue().gain())
                    .put("changes", total.getValue().changeCount()))
        .toList();
  }
}

package dev.leasehold.object.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.script.state.InvalidValueException;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Writes the fields of an inspection that an object's log determines. */
public final class ObjectDescription {
  private static final int MAX_STATE_JSON_BYTES = 32 << 20;

  private ObjectDescription() {}

  /** Lists at most {@code maxListLength} items and timers. */
  public static void writeFields(ObjectLog log, int maxListLength, JsonGenerator json)
      throws IOException {
    AssetLedger custody = log.getExchanges().getLedger();
    json.writeNumberField("stateVersion", log.getScript().getStateVersion());
    writeState(log, json);
    List<String> items = custody.listItems(null, 0, Integer.MAX_VALUE);
    writeItems("inventory", truncateList(items, maxListLength, "omittedItemCount", json), json);
    writeItems("reserved", custody.listReservedItems(), json);
    writeBalances("balances", custody.getBalances(), json);
    writeBalances("reservedBalances", custody.getReservedBalances(), json);
    json.writeStringField("holder", custody.getHolder());
    List<ObjectTimer> timers =
        truncateList(log.getSchedule().listTimers(), maxListLength, "omittedTimerCount", json);
    json.writeArrayFieldStart("timers");
    for (ObjectTimer timer : timers) {
      json.writeStartObject();
      json.writeStringField("name", timer.name());
      json.writeStringField("method", timer.method());
      json.writeNumberField("dueTimeMs", timer.dueTimeMillis());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeNumberField("suspendedHandlerCount", log.getScript().getHandlerCount());
    json.writeNumberField("logBytes", log.getLogBytes());
  }

  /**
   * Returns the first {@code maxLength} values, and writes the number of any others as {@code
   * countField}.
   */
  private static <T> List<T> truncateList(
      List<T> values, int maxLength, String countField, JsonGenerator json) throws IOException {
    if (values.size() <= maxLength) {
      return values;
    }
    json.writeNumberField(countField, values.size() - maxLength);
    return values.subList(0, maxLength);
  }

  private static void writeState(ObjectLog log, JsonGenerator json) throws IOException {
    try {
      byte[] state = log.getScript().getStateJson(MAX_STATE_JSON_BYTES);
      json.writeFieldName("state");
      json.writeRawValue(new String(state, UTF_8));
    } catch (InvalidValueException error) {
      json.writeStringField(
          "stateOmittedReason",
          error.prependPath("state").getMessage() + "; 'leasehold export' writes the whole state");
    }
  }

  private static void writeItems(String field, List<String> items, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (String item : items) {
      json.writeString(item);
    }
    json.writeEndArray();
  }

  private static void writeBalances(String field, Map<String, Long> balances, JsonGenerator json)
      throws IOException {
    json.writeObjectFieldStart(field);
    for (Map.Entry<String, Long> balance : balances.entrySet()) {
      json.writeNumberField(balance.getKey(), balance.getValue());
    }
    json.writeEndObject();
  }
}

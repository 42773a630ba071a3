package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The final log of one {@link TestWorld} object: the order in which its turns took effect. */
public final class EffectLog {
  /**
   * One effect.
   *
   * @param token the token of an operation or tick, followed by {@code /suffix} for a later effect
   * @param timeMillis the wall clock of the worker that ran the turn
   * @param digest the digest of the log up to and including this entry
   */
  public record Entry(
      int index, String token, long timeMillis, int revision, long digest, JsonNode detail) {
    /** Returns the token of the operation or tick that caused this entry. */
    public String getRootToken() {
      int separatorIndex = token.indexOf('/');
      return separatorIndex < 0 ? token : token.substring(0, separatorIndex);
    }
  }

  static final String TICK_PREFIX = "tick:";

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Entry> firstEntryByToken = new HashMap<>();

  EffectLog(JsonNode document) {
    long digest = 0;
    for (JsonNode node : document.path("state").path("log")) {
      digest = (digest * 31 + node.path("nonce").asLong()) % Integer.MAX_VALUE;
      Entry entry =
          new Entry(
              entries.size(),
              node.path("token").asText(),
              node.path("timeMs").asLong(),
              node.path("revision").asInt(),
              digest,
              node.path("detail"));
      entries.add(entry);
      firstEntryByToken.putIfAbsent(entry.token(), entry);
    }
  }

  public List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  /** Returns the first entry of each of this object's ticks. */
  public List<Entry> listTicks() {
    return entries.stream()
        .filter(entry -> entry.token().startsWith(TICK_PREFIX) && !entry.token().contains("/"))
        .toList();
  }

  /** Returns the entries whose turns emitted an event, one each. */
  public List<Entry> listEmittingEntries() {
    return entries.stream().filter(entry -> entry.detail().asText().equals("event")).toList();
  }

  public @Nullable Entry findEntry(String token) {
    return firstEntryByToken.get(token);
  }
}

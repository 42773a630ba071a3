package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** P4: each item has exactly one holder, the one that its creation and its trades lead to. */
final class AssetChecker {
  private AssetChecker() {}

  static void check(History history, Consumer<String> violations) {
    Map<String, JsonNode> documents = history.getDocuments();
    Map<String, List<String>> holdersByItem = new TreeMap<>();
    documents.forEach(
        (object, document) -> {
          for (JsonNode item : document.path("inventory")) {
            holdersByItem.computeIfAbsent(item.asText(), _ -> new ArrayList<>()).add(object);
          }
          if (!document.path("reserved").isEmpty()) {
            violations.accept(
                "%s still has the reserved items %s".formatted(object, document.path("reserved")));
          }
        });
    Map<String, String> expectedHolders = computeExpectedHolders(history, violations);
    expectedHolders.forEach(
        (item, expectedHolder) -> {
          List<String> holders = holdersByItem.getOrDefault(item, List.of());
          String recordedHolder =
              documents.getOrDefault(item, NullNode.instance).path("holder").asText();
          if (!holders.equals(List.of(expectedHolder)) || !recordedHolder.equals(expectedHolder)) {
            violations.accept(
                "%s is in the inventories of %s and names the holder \"%s\"; expected %s"
                    .formatted(item, holders, recordedHolder, expectedHolder));
          }
          Set<String> ancestors = new LinkedHashSet<>();
          for (String ancestor = item; ancestor != null; ancestor = expectedHolders.get(ancestor)) {
            if (!ancestors.add(ancestor)) {
              violations.accept("the holders of %s form a cycle: %s".formatted(item, ancestors));
              break;
            }
          }
        });
    holdersByItem.forEach(
        (item, holders) -> {
          if (!expectedHolders.containsKey(item)) {
            violations.accept(
                "%s was destroyed or never created, but is in the inventories of %s"
                    .formatted(item, holders));
          }
        });
    documents.forEach(
        (item, document) -> {
          if (document.hasNonNull("holder") && !expectedHolders.containsKey(item)) {
            violations.accept(
                "%s exists after it was destroyed, or was never created".formatted(item));
          }
        });
    checkRequiredVersions(history, violations);
  }

  private static Map<String, String> computeExpectedHolders(
      History history, Consumer<String> violations) {
    Map<String, String> holders = new TreeMap<>();
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      if (operation.method().equals("provision") && history.findFirstEntry(operation) != null) {
        operation.getTextList("items").forEach(item -> holders.put(item, operation.object()));
      }
    }
    List<Craft> crafts = Craft.listAll(history);
    crafts.forEach(
        craft -> craft.products().forEach(item -> holders.put(item, craft.operation().object())));
    List<Trade> trades = new ArrayList<>(Trade.listAll(history));
    trades.sort(Comparator.comparingLong(trade -> trade.moveCount().orElse(Long.MAX_VALUE)));
    Map<String, Long> moveCounts = new HashMap<>();
    for (Trade trade : trades) {
      String previousHolder = holders.put(trade.item(), trade.to());
      if (!trade.from().equals(previousHolder)) {
        violations.accept("%s moved an item that %s held".formatted(trade, previousHolder));
      }
      trade
          .moveCount()
          .ifPresent(
              moveCount -> {
                Long previousCount = moveCounts.put(trade.item(), moveCount);
                if (previousCount != null && moveCount != previousCount + 1) {
                  violations.accept("%s follows moveCount %d".formatted(trade, previousCount));
                }
              });
    }
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      if (operation.method().equals("consume") && history.hasEndedUnrefused(operation)) {
        String item = operation.getText("item");
        if (holders.remove(item) == null) {
          violations.accept(
              "%s destroyed %s, which was already destroyed or never created"
                  .formatted(operation.token(), item));
        }
      }
    }
    for (Craft craft : crafts) {
      String holder = holders.remove(craft.item());
      if (!craft.holder().equals(holder)) {
        violations.accept("%s destroyed an item that %s held".formatted(craft, holder));
      }
    }
    return holders;
  }

  /** A craft destroys its item at the required version, so no use of that item can be later. */
  private static void checkRequiredVersions(History history, Consumer<String> violations) {
    Map<String, Long> useCounts = new HashMap<>();
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      EffectLog.Entry use =
          history.getLog(operation.object()).findEntry(operation.token() + "/used");
      if (use != null) {
        useCounts.merge(
            operation.getText("item"), use.detail().path("useCount").asLong(), Math::max);
      }
    }
    for (Craft craft : Craft.listAll(history)) {
      long useCount = useCounts.getOrDefault(craft.item(), 0L);
      if (useCount != craft.useCount()) {
        violations.accept("%s destroyed an item that was used %d times".formatted(craft, useCount));
      }
    }
  }
}

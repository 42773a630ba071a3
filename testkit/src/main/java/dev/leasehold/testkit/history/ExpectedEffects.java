package dev.leasehold.testkit.history;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The model of the {@link TestWorld}: the log entries that must follow from the saved first turns.
 */
final class ExpectedEffects {
  /** A log entry on an object. */
  record Effect(String object, String token) {}

  private final History history;
  private final Set<Effect> effects = new LinkedHashSet<>();

  private ExpectedEffects(History history) {
    this.history = history;
  }

  /** Returns every entry that the final logs must contain; they may contain no other. */
  static Set<Effect> computeEffects(History history) {
    ExpectedEffects model = new ExpectedEffects(history);
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      if (history.findFirstEntry(operation) != null
          && !operation.method().equals("appendThenRefuse")) {
        model.addOperation(operation);
      }
    }
    return model.effects;
  }

  /** Returns whether {@code effect} is due to a send or timer, not to a suspended handler. */
  static boolean isOneWay(Effect effect) {
    return effect.token().endsWith("/send") || effect.token().endsWith("/timer");
  }

  private void addOperation(Operation operation) {
    String object = operation.object();
    String token = operation.token();
    List<String> targets = operation.getTextList("targets");
    addEffect(object, token);
    switch (operation.method()) {
      case "append", "stop" -> {}
      case "start" -> addTicks(operation);
      case "broadcast" -> targets.forEach(target -> addEffect(target, token + "/send"));
      case "schedule" -> addEffect(object, token + "/timer");
      case "chain" -> {
        for (int depth = 0; depth < targets.size(); depth++) {
          addEffect(targets.get(depth), token + "/enter" + (depth + 1));
          addEffect(depth == 0 ? object : targets.get(depth - 1), token + "/exit" + depth);
        }
      }
      case "fanOut" -> {
        targets.forEach(target -> addEffect(target, token + "/call"));
        addEffect(object, token + "/end");
      }
      case "provision", "consume", "sumPoints" -> addEffect(object, token + "/end");
      case "use" -> {
        addEffect(object, token + "/end");
        if (history.hasEndedUnrefused(operation)) {
          addEffect(object, token + "/used");
        }
      }
      case "payPoints" -> addPayment(operation);
      case "craft" -> addCraft(operation);
      case "move" -> addTrade(operation);
      case "purchase" -> {
        addEffect(operation.getText("seller"), token + "/sell");
        addEffect(object, token + "/confirm");
        addTrade(operation);
      }
      default ->
          throw new IllegalArgumentException(
              "operation %s has the unknown method %s".formatted(token, operation.method()));
    }
  }

  private void addTicks(Operation start) {
    String object = start.object();
    EffectLog log = history.getLog(object);
    int startIndex = Objects.requireNonNull(history.findFirstEntry(start)).index();
    for (EffectLog.Entry tick : log.listTicks()) {
      addEffect(object, tick.token());
      long tickNumber = Long.parseLong(tick.token().substring(EffectLog.TICK_PREFIX.length()));
      if (start.arguments().hasNonNull("peer")
          && tick.index() > startIndex
          && tickNumber % TestWorld.PEER_CALL_TICK_PERIOD == 0) {
        addEffect(start.getText("peer"), tick.token() + "/" + object);
        addEffect(object, tick.token() + "/end");
      }
    }
  }

  private void addTrade(Operation operation) {
    String token = operation.token();
    addEffect(operation.object(), token + "/end");
    Trade trade = Trade.find(history, operation);
    if (trade != null || history.hasEndedUnrefused(operation)) {
      addEffect(Trade.getInitiator(operation), token + "/commit");
    }
    if (trade != null) {
      addEffect(trade.initiator(), token + "/settled");
      addEffect(trade.from(), token + "/item-given");
      addEffect(trade.to(), token + "/item-received");
      addEffect(trade.payer(), token + "/gold-given");
      addEffect(trade.payee(), token + "/gold-received");
    }
  }

  private void addPayment(Operation operation) {
    String token = operation.token();
    addEffect(operation.object(), token + "/end");
    if (history.hasEndedUnrefused(operation)) {
      addEffect(operation.object(), token + "/paid");
      for (String suffix : List.of("", TransactionChecker.NOTICE_SUFFIX)) {
        addEffect(operation.getText("from"), token + "/debit" + suffix);
        addEffect(operation.getText("to"), token + "/credit" + suffix);
      }
    }
  }

  private void addCraft(Operation operation) {
    String token = operation.token();
    addEffect(operation.object(), token + "/end");
    Craft craft = Craft.find(history, operation);
    if (craft != null || history.hasEndedUnrefused(operation)) {
      addEffect(operation.object(), token + "/crafted");
    }
    if (craft != null) {
      addEffect(craft.holder(), token + "/item-given");
      for (String product : craft.products()) {
        addEffect(operation.object(), token + "/" + product + "-init");
        addEffect(operation.object(), token + "/" + product + "-received");
      }
    }
  }

  private void addEffect(String object, String token) {
    effects.add(new Effect(object, token));
  }
}

package dev.leasehold.testkit.history;

import java.util.ArrayList;
import java.util.List;

/**
 * The checks that a history must pass: one per promise, one each for hot swap, events, views and
 * transactions, and one of the run itself.
 */
public enum Check {
  P1("no outdated write is visible"),
  P2("acknowledged calls survive and take effect once"),
  P3("one order per object; no tick lost or doubled"),
  P4("one holder per item"),
  P5("no answer without a lease"),
  P6("handlers finish; trades are atomic"),
  HOT_SWAP("releases and migrations apply in order"),
  EVENTS("subscribers get every event or a gap, in order"),
  VIEWS("watchers get committed values, in order, up to the last"),
  TRANSACTIONS("readers of plain state always see the same sum"),
  COVERAGE("the run had enough successes and faults");

  private final String description;

  Check(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    switch (this) {
      case P1 -> FencingChecker.check(history, violations::add);
      case P2 -> DurabilityChecker.check(history, violations::add);
      case P3 -> OrderChecker.check(history, violations::add);
      case P4 -> AssetChecker.check(history, violations::add);
      case P5 -> LeaseChecker.check(history, violations::add);
      case P6 -> CompletionChecker.check(history, violations::add);
      case HOT_SWAP -> ReleaseChecker.check(history, violations::add);
      case EVENTS -> EventChecker.check(history, violations::add);
      case VIEWS -> ViewChecker.check(history, violations::add);
      case TRANSACTIONS -> TransactionChecker.check(history, violations::add);
      case COVERAGE -> CoverageChecker.check(history, violations::add);
    }
    return violations;
  }
}

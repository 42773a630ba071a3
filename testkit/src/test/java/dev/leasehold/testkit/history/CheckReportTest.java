package dev.leasehold.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.HistoryEvent.Fault;
import dev.leasehold.testkit.history.HistoryEvent.Inspection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test adds one defect to a correct history and expects the matching check to report it. */
class CheckReportTest {
  private static final String COUNTER = "counter/a";
  private static final String RECEIVER = "counter/b";
  private static final String SELLER = "trader/a";
  private static final String BUYER = "trader/b";
  private static final String ITEM = "container/a";

  private final HistoryBuilder history = new HistoryBuilder();

  @BeforeEach
  void recordCorrectHistory() {
    history.executeOperation("start", COUNTER, "start", Map.of());
    history.executeOperation("first", COUNTER, "append", Map.of());
    history.addEvent(new Fault("kill", "worker-2", 0, 1));
    history.executeOperation(
        "stock", SELLER, "provision", Map.of("gold", 0, "items", List.of(ITEM)));
    history.appendEntry(SELLER, "stock/end");
    history.executeOperation("fund", BUYER, "provision", Map.of("gold", 10));
    history.appendEntry(BUYER, "fund/end");
    recordTrade("trade", SELLER, BUYER, 4, 2);
    history.getDocument(ITEM).put("holder", BUYER);
    history.getDocument(BUYER).putArray("inventory").add(ITEM);
    history.getDocument(BUYER).putObject("balances").put("gold", 6);
    history.getDocument(SELLER).putObject("balances").put("gold", 4);
  }

  @Test
  void acceptsEitherResultOfUnknownOutcomeAndOfConcurrentRead() {
    history.failAttempt(
        history.invokeOperation("lost", COUNTER, "append", Map.of()), "outcome_unknown");
    history.invokeOperation("saved", COUNTER, "append", Map.of());
    history.appendEntry(COUNTER, "saved");
    long read = history.invokeOperation("read", COUNTER, "read", Map.of());
    JsonNode olderState = history.observeLog(COUNTER);
    history.executeOperation("concurrent", COUNTER, "append", Map.of());
    history.completeAttempt(read, olderState);
    recordTicks(500, 1, 2, 3);
    history.executeOperation("stop", COUNTER, "stop", Map.of());

    assertThat(CheckReport.check(new History(history.buildEvents())).violations().values())
        .allMatch(List::isEmpty);
  }

  @Test
  void detectsReplyFromStaleOwnerEvenIfNewOwnerRanTheSameCall() {
    history.executeOperation("fenced", COUNTER, "append", Map.of());
    history.removeLastEntry(COUNTER);
    history.appendEntry(COUNTER, "fenced");
    assertViolation(Check.P1, "but the final log has digest");
  }

  @Test
  void acceptsEventsWithReportedGap() {
    List<JsonNode> events = emitEvents(3);
    history.addEvent(new HistoryEvent.EventGap(COUNTER, 0, 1, 2));
    receiveEvent(3, events.get(2));
    history.addEvent(new HistoryEvent.EndOfEvents(COUNTER));
    assertThat(Check.EVENTS.findViolations(new History(history.buildEvents()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void detectsRepeatedOrSilentlySkippedEvent(int secondNumber) {
    List<JsonNode> events = emitEvents(3);
    receiveEvent(1, events.getFirst());
    receiveEvent(secondNumber, events.get(secondNumber - 1));
    assertViolation(Check.EVENTS, "where 2 was expected");
  }

  @Test
  void detectsEventLostBeforeItWasNumbered() {
    receiveEvent(1, emitEvents(2).getLast());
    assertViolation(Check.EVENTS, "is not the one that the final log emitted");
  }

  @Test
  void detectsSubscriptionThatFellSilent() {
    receiveEvent(1, emitEvents(2).getFirst());
    history.addEvent(new HistoryEvent.EndOfEvents(COUNTER));
    assertViolation(Check.EVENTS, "ended at event 1 of 2");
  }

  private List<JsonNode> emitEvents(int count) {
    List<JsonNode> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      events.add(history.appendEntry(COUNTER, "event" + index, "event"));
    }
    return events;
  }

  private void receiveEvent(long number, JsonNode data) {
    history.addEvent(
        new HistoryEvent.Notification(COUNTER, history.advanceMillis(1), number, data));
  }

  @Test
  void detectsTwoOwnersOfOneEpoch() {
    history.addEvent(new Inspection(COUNTER, 1, 2, 3, 1, "worker-1"));
    history.addEvent(new Inspection(COUNTER, 3, 4, 3, 1, "worker-2"));
    assertViolation(Check.P1, "one epoch has two workers");
  }

  @Test
  void detectsAnswerUnderOutdatedEpoch() {
    history.addEvent(new Inspection(COUNTER, 1, 2, 4, 1, "worker-2"));
    history.addEvent(new Inspection(COUNTER, 3, 4, 3, 1, "worker-1"));
    assertViolation(Check.P1, "the epoch decreased");
  }

  @Test
  void detectsLostAcknowledgedCall() {
    history.removeLastEntry(COUNTER);
    assertViolation(Check.P2, "first was acknowledged but is not in the final log");
  }

  @Test
  void detectsMissingDeduplication() {
    history.executeOperation("first", COUNTER, "append", Map.of());
    assertViolation(Check.P2, "first took effect on counter/a again");
    assertViolation(Check.P2, "got two replies");
  }

  @Test
  void detectsLostSendAndTimer() {
    history.executeOperation("sent", COUNTER, "broadcast", Map.of("targets", List.of(RECEIVER)));
    history.executeOperation("set", COUNTER, "schedule", Map.of());
    assertViolation(Check.P2, "sent/send never took effect");
    assertViolation(Check.P2, "set/timer never took effect");
  }

  @Test
  void detectsSendFromUndoneTurn() {
    history.failAttempt(
        history.invokeOperation("undone", COUNTER, "appendThenRefuse", Map.of()), "refused");
    history.appendEntry(RECEIVER, "undone/send");
    assertViolation(Check.P2, "without a saved turn");
  }

  @Test
  void detectsStaleRead() {
    JsonNode staleState = history.observeLog(COUNTER);
    history.executeOperation("newer", COUNTER, "append", Map.of());
    history.completeAttempt(history.invokeOperation("read", COUNTER, "read", Map.of()), staleState);
    assertViolation(Check.P3, "not linearizable");
  }

  @Test
  void detectsWriteOrderedBeforeAnEarlierCompletedWrite() {
    long earlier = history.invokeOperation("earlier", COUNTER, "append", Map.of());
    history.appendEntry(COUNTER, "later");
    history.completeAttempt(earlier, history.appendEntry(COUNTER, "earlier"));
    history.invokeOperation("later", COUNTER, "append", Map.of());
    assertViolation(Check.P3, "not linearizable");
  }

  @Test
  void detectsReorderedSends() {
    history.executeOperation("one", COUNTER, "broadcast", Map.of("targets", List.of(RECEIVER)));
    history.executeOperation("two", COUNTER, "broadcast", Map.of("targets", List.of(RECEIVER)));
    history.appendEntry(RECEIVER, "two/send");
    history.appendEntry(RECEIVER, "one/send");
    assertViolation(Check.P3, "opposite order");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void detectsRepeatedOrSkippedTickNumber(int thirdNumber) {
    recordTicks(500, 1, 2, thirdNumber);
    assertViolation(Check.P3, "where tick 3 was expected");
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 1000})
  void detectsDoubledOrHalvedTickRate(int intervalMillis) {
    recordTicks(intervalMillis, 1, 2, 3, 4, 5, 6, 7, 8);
    history.executeOperation("stop", COUNTER, "stop", Map.of());
    assertViolation(Check.P3, "ran 8 ticks");
  }

  @Test
  void detectsDuplicatedItem() {
    history.getDocument(SELLER).putArray("inventory").add(ITEM);
    assertViolation(Check.P4, "in the inventories of [trader/a, trader/b]");
  }

  @Test
  void detectsLostItem() {
    history.getDocument(BUYER).putArray("inventory");
    assertViolation(Check.P4, "in the inventories of []");
  }

  @Test
  void detectsItemSoldTwice() {
    recordTrade("again", SELLER, BUYER, 0, 3);
    assertViolation(Check.P4, "moved an item that trader/b held");
  }

  @Test
  void detectsContainmentCycle() {
    recordTrade("nest", BUYER, ITEM, 0, 3);
    assertViolation(Check.P4, "form a cycle");
  }

  @Test
  void detectsExecutionOfCallReportedUnavailable() {
    history.failAttempt(
        history.invokeOperation("denied", COUNTER, "append", Map.of()), "unavailable");
    history.appendEntry(COUNTER, "denied");
    assertViolation(Check.P5, "reported as not executed");
  }

  @Test
  void detectsAnswerFromIsolatedWorker() {
    long startMicros = history.advanceMillis(1);
    history.advanceMillis(3000);
    history.completeAttempt(
        history.invokeOperation("read", COUNTER, "read", Map.of()), history.observeLog(COUNTER));
    history.addEvent(
        new Fault(
            Fault.ISOLATE_WORKER, HistoryBuilder.GATEWAY, startMicros, history.advanceMillis(1)));
    assertViolation(Check.P5, "cut off from the store");
  }

  @Test
  void detectsSilenceOfIsolatedWorkerUnlessItWasPaused() {
    long startMicros = history.advanceMillis(1);
    long sendMicros = history.advanceMillis(3000);
    long read = history.invokeOperation("read", COUNTER, "read", Map.of());
    history.advanceMillis(6000);
    history.failAttempt(read, HistoryEvent.Completion.NO_RESPONSE);
    long endMicros = history.advanceMillis(1);
    history.addEvent(
        new Fault(Fault.ISOLATE_WORKER, HistoryBuilder.GATEWAY, startMicros, endMicros));
    history.addEvent(new Fault("pause", HistoryBuilder.GATEWAY, startMicros, sendMicros));
    history.addEvent(new Fault("pause", "worker-2", startMicros, endMicros));
    assertViolation(Check.P5, "no_response");

    history.addEvent(new Fault("pause", HistoryBuilder.GATEWAY, sendMicros, endMicros));
    assertThat(Check.P5.findViolations(new History(history.buildEvents()))).isEmpty();
  }

  @Test
  void detectsChainThatNeverFinished() {
    history.invokeOperation(
        "chain", COUNTER, "chain", Map.of("targets", List.of(RECEIVER, COUNTER)));
    history.appendEntry(COUNTER, "chain");
    history.appendEntry(RECEIVER, "chain/enter1");
    assertViolation(Check.P6, "chain/exit0 is missing");
  }

  @Test
  void detectsHandlerThatFailed() {
    history.failAttempt(
        history.invokeOperation("diverged", COUNTER, "chain", Map.of()), "script_error");
    assertViolation(Check.P6, "script_error");
  }

  @Test
  void permitsCallIdExpiryOnlyAfterRetentionPeriod() {
    long late = history.invokeOperation("late", COUNTER, "append", Map.of());
    history.advanceMillis(600_000);
    history.failAttempt(late, "call_id_expired");
    assertThat(Check.P6.findViolations(new History(history.buildEvents()))).isEmpty();

    history.failAttempt(
        history.invokeOperation("early", COUNTER, "append", Map.of()), "call_id_expired");
    assertViolation(Check.P6, "call_id_expired");
  }

  @Test
  void detectsPartlyAppliedTrade() {
    history.getDocument(SELLER).putObject("balances");
    assertViolation(Check.P6, "trader/a has 0 gold");
  }

  @Test
  void detectsProductOfARefusedCraft() {
    history.getDocument("consumable/leaked").put("holder", BUYER);
    assertViolation(Check.P4, "consumable/leaked exists");
  }

  @Test
  void detectsCraftFromAChangedItemAndItsMissingProduct() {
    history.executeOperation("use", BUYER, "use", Map.of("item", ITEM));
    history.appendEntry(BUYER, "use/used", Map.of("useCount", 1));
    history.executeOperation(
        "craft", BUYER, "craft", Map.of("item", ITEM, "items", List.of("consumable/new")));
    history.appendEntry(BUYER, "craft/crafted", Map.of("holder", BUYER, "useCount", 0));
    assertViolation(Check.P4, "was used 1 times");
    assertViolation(Check.P4, "consumable/new is in the inventories of []");
  }

  @Test
  void detectsOldReleaseAfterDeployment() {
    history.addEvent(new HistoryEvent.Deployment(2, history.advanceMillis(1)));
    history.executeOperation("late", COUNTER, "append", Map.of());
    assertViolation(Check.HOT_SWAP, "but ran revision 1");
  }

  @Test
  void acceptsOldReleaseOnlyWhileAHandlerMayBeSuspended() {
    history.invokeOperation("suspended", BUYER, "purchase", Map.of());
    history.appendEntry(BUYER, "suspended");
    history.invokeOperation("unanswered", COUNTER, "append", Map.of());
    history.appendEntry(COUNTER, "unanswered");
    history.addEvent(new HistoryEvent.Deployment(2, history.advanceMillis(1)));
    history.executeOperation("admitted", BUYER, "confirmPurchase", Map.of());
    history.executeOperation("late", COUNTER, "append", Map.of());

    assertThat(Check.HOT_SWAP.findViolations(new History(history.buildEvents())))
        .containsExactly(
            "late was sent to " + COUNTER + " after revision 2 was deployed, but ran revision 1");
  }

  @Test
  void detectsRepeatedMigration() {
    history.getDocument(COUNTER).withArray("/state/stateVersions").add(1).add(2).add(2);
    assertViolation(Check.HOT_SWAP, "migrated through");
  }

  @Test
  void failsRunWithoutFaultSuccessesOrFinalState() {
    List<HistoryEvent> events = history.buildEvents();
    events.removeIf(
        event ->
            !(event instanceof HistoryEvent.Header || event instanceof HistoryEvent.Invocation));
    assertThat(Check.COVERAGE.findViolations(new History(events)))
        .contains(
            "0 operations succeeded; minSuccessCount is 3",
            "no fault was injected",
            "the final state of container/a was not recorded");
  }

  @Test
  void readsSavedHistoryWithByteOrderMarkAndEmptyLines(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("history.jsonl");
    try (HistoryFile file = new HistoryFile(path)) {
      history.buildEvents().forEach(file::append);
    }
    Files.writeString(path, "\uFEFF" + Files.readString(path).replace("\n", "\r\n\r\n"));
    assertThat(CheckReport.check(new History(HistoryFile.readEvents(path))))
        .isEqualTo(CheckReport.check(new History(history.buildEvents())));

    Files.writeString(path, "\n{\"type\": \"fault\"}\n");
    assertThatThrownBy(() -> HistoryFile.readEvents(path)).hasMessageContaining("history.jsonl:2:");
  }

  private void recordTicks(int intervalMillis, int... tickNumbers) {
    for (int tickNumber : tickNumbers) {
      history.advanceMillis(intervalMillis);
      history.appendEntry(COUNTER, "tick:" + tickNumber);
      history.getDocument(COUNTER).put("tickNumber", tickNumber);
    }
  }

  private void recordTrade(String token, String from, String to, int price, int moveCount) {
    history.executeOperation(token, BUYER, "move", Map.of());
    history.appendEntry(
        BUYER,
        token + "/commit",
        Map.of(
            "item", ITEM, "from", from, "to", to, "payer", BUYER, "payee", SELLER, "price", price));
    history.appendEntry(from, token + "/item-given");
    history.appendEntry(to, token + "/item-received");
    history.appendEntry(BUYER, token + "/gold-given");
    history.appendEntry(SELLER, token + "/gold-received");
    history.appendEntry(BUYER, token + "/settled", Map.of("moveCount", moveCount));
    history.appendEntry(BUYER, token + "/end");
  }

  private void assertViolation(Check check, String expectedText) {
    CheckReport report = CheckReport.check(new History(history.buildEvents()));
    assertThat(report.violations().get(check))
        .anyMatch(violation -> violation.contains(expectedText));
    assertThatThrownBy(report::requirePassed).isInstanceOf(AssertionError.class);
  }
}

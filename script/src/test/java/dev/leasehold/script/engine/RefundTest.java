package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A payment and its refund are saved or undone together, or a dead letter reports it. */
@ParameterizedClass
@CsvSource({"true, NEVER", "false, FROM_DELTAS"})
class RefundTest {
  private static final String SOURCE = TestObject.readResource("refunds.js");
  private static final LoadedRelease COMPILED =
      TestObject.compile(new GraalEngine(null, true), SOURCE);
  private static final LoadedRelease INTERPRETED =
      TestObject.compile(new GraalEngine(null, false), SOURCE);
  private static final List<String> ACCOUNTS =
      List.of("balance", "property", "addedKey", "assignment", "element");

  private final LoadedRelease release;
  private final ReloadMode mode;

  RefundTest(boolean isCompiled, ReloadMode mode) {
    release = isCompiled ? COMPILED : INTERPRETED;
    this.mode = mode;
  }

  private static String formatArguments(String name, String account) {
    return "{'name':'%s','account':'%s'}".formatted(name, account);
  }

  private TestObject runCase(String name, String account) {
    TestObject object = new TestObject(release, mode);
    Failure failure =
        object.run(HandlerKind.METHOD, "runCase", formatArguments(name, account)).failure();
    assertThat(String.valueOf(failure)).doesNotContain("replayed", "Internal error");
    assertThat(object.instance.listHandlers()).isEmpty();
    return object;
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "payInSameTurn, 100",
    "setStatusBeforeAndAfterWait, 100",
    "refuseAfterFeeAndPrize, 70",
    "refuseAfterReadingAmount, 100",
    "refundInCleanupAfterEqualPrize, 100",
    "callTwiceInFinally, 100",
    "refundInAwaitingIteratorReturn, 100",
    "refuseInAsyncLoop, 100",
    "refuseInAsyncLoopOfFirstTurn, 100",
    "refuseInLaterIteration, 100",
    "releaseAfterUndoneIncrease, 100",
    "returnSlotAfterUndonePayment, 100",
    "refundInNextTurn, 100",
    "refundBeforeAwaitingFinally, 100",
    "payAfterSleep, 100",
    "payTwiceAndRefundBoth, 100",
    "refundOnlyIfPaid, 100",
    "refundInCatchOfSameStatement, 100",
    "refundInInnerCatch, 100",
    "refundUnderLock, 100",
    "payAndRefundInUndoneTurn, 100",
    "refundInCatchCallback, 100",
    "refundInFinallyCallback, 100",
    "refundInParallel, 100",
    "catchAroundFinally, 150",
    "catchCallbackAfterFinally, 150",
    "settleAfterFinally, 150",
    "catchAroundFinallyOfSameTurn, 150",
    "endCatchBeforeFinally, 100",
    "returnRefusalFromCatch, 100",
    "refuseOrRethrow, 100",
    "returnRefusalOrRethrow, 100",
    "refuseOrRecover, 150",
    "refuseInCallback, 100",
    "rethrowThroughHelper, 100",
    "rethrowInAwaitingCallback, 100",
    "rethrowAfterFinallyOfSameTurn, 100",
    "failBesideUnrelatedCatch, 100",
    "recoverIfFallbackSucceeds, 150",
    "recoverWithMethodOfResponse, 150",
    "recoverAndFailInLaterTurn, 150",
    "recoverInFirstTurn, 150",
    "refuseAfterReplacingElement, 100",
    "refuseAfterMethodOfResponse, 100",
    "recoverWithMintOfResponse, 153",
    "recoverWithScanOfResponse, 150",
    "recoverWithResponseAsId, 150",
    "recoverWithResultOfMethod, 150",
    "recoverWithNumericKey, 150",
    "recoverAfterEarlierOperation, 150",
    "recoverBesideOtherBranch, 150",
    "throwTypeErrorInCallback, 100",
    "throwRangeErrorInCallback, 100",
    "throwTypeErrorAfterResponse, 100",
    "refuseAfterEarlierOperation, 100",
    "refuseAfterRecursionOnResponse, 100",
    "emitFieldOfResponse, 150",
    "sendFieldOfResponse, 150",
    "emitToFieldOfResponse, 150",
    "callWithFieldOfResponse, 150",
    "catchCallToResponse, 150",
    "emitInvalidValueInCatch, 100",
    "rethrowBeforeOtherBranch, 100",
    "recoverBeforeOtherBranch, 150",
    "recoverAfterOtherBranch, 150",
    "failBranchesInOneTurn, 100",
    "timeOutAfterLosingRace, 101",
    "settleBranchesAfterFailure, 200"
  })
  void savesExpectedTotalWithoutDeadLetter(String name, String expectedTotal) {
    for (String account : ACCOUNTS) {
      TestObject object = runCase(name, account);
      assertThat(object.call("getTotal")).as(account).isEqualTo(expectedTotal);
      assertThat(object.unhandledFailures).as(account).isEmpty();
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"payAfterCall", "restoreInParallelTries", "payBeforeInvalidState"})
  void withholdsRefundOfUndonePayment(String name) {
    for (String account : ACCOUNTS) {
      assertThat(runCase(name, account).call("getTotal")).as(account).isEqualTo("100");
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "refundAfterResponse, 100, withheld",
    "refundByMessage, 100, withheld: send",
    "refundByOrderId, 100, saved: send",
    "refundAfterRecovery, 130, saved",
    "refundUnderLockAfterChange, 70, undone",
    "refundInUndoneTurn, 70, undone",
    "refundOutsideCleanup, 70, undone",
    "refundOutsideCleanupUnderLock, 70, undone",
    "refundOutsideCleanupByMessage, 70, undone: send",
    "creditResponseAndThrow, 100, undone",
    "creditResponseAndThrowUnderLock, 100, undone",
    "refuseBesideDelivery, 70, undone: call shop/1",
    "refuseBesideDeliveryInFinally, 70, undone: call shop/1",
    "refundBeforeOtherError, 70, undone",
    "refundUnderUndoneFlag, 70, undone",
    "refundUnderStateFlag, 70, withheld",
    "refundUnderFlagOfSameTurn, 70, withheld"
  })
  void reportsUncertainRefund(String name, String expectedTotal, String expectedReport) {
    for (String account : ACCOUNTS) {
      TestObject object = runCase(name, account);
      assertThat(object.call("getTotal")).as(account).isEqualTo(expectedTotal);
      assertThat(object.host.effects).noneMatch(effect -> effect.contains("amount"));
      assertThat(object.listAmbiguousCleanups())
          .as(account)
          .last()
          .asString()
          .contains("which were " + expectedReport);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"copiedElement", "mappedArray", "appendedEntry", "defaultValue", "newRecord"})
  void reportsRefundThatIsNoPlainAmount(String account) {
    for (String name : List.of("payInSameTurn", "refundInNextTurn", "payAfterSleep")) {
      assertThat(runCase(name, account).listAmbiguousCleanups())
          .as(name)
          .last()
          .asString()
          .contains("saved: ", "state.");
    }
    assertThat(runCase("refundInCatchOfSameStatement", account).unhandledFailures).isEmpty();
  }

  /** Only the final value of a key that the failed turn has added is known. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({"balance, 100", "property, 100", "assignment, 100", "addedKey, 130"})
  void reportsRefundOfPaymentThatPrizeOutweighs(String account, String expectedTotal) {
    TestObject object = runCase("payAndWinPrize", account);
    assertThat(object.call("getTotal")).isEqualTo(expectedTotal);
    assertThat(object.listAmbiguousCleanups()).singleElement().asString().contains(" 30");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "failAllBranches, 100, 2",
    "failAllBranchesUnderLock, 100, 2",
    "failAfterLosingRace, 101, 1"
  })
  void undoesBranchWhoseErrorNoCodeReceives(String name, String expectedTotal, int expectedCount) {
    TestObject object = runCase(name, "balance");
    assertThat(object.call("getTotal")).isEqualTo(expectedTotal);
    assertThat(object.unhandledFailures)
        .hasSize(expectedCount)
        .allMatch(failure -> "no".equals(failure.reason()));
  }

  @Test
  @ExpectedToFail(
      value = "A refusal undoes a credit of what a call has taken, with no dead letter",
      withExceptions = AssertionError.class)
  void reportsCreditThatRefusalUndoes() {
    assertThat(runCase("creditResponseAndRefuse", "balance").listAmbiguousCleanups()).isNotEmpty();
  }

  @Test
  void reportsUndoneRefundOutsideCleanup() {
    assertThat(runCase("refundOutsideCleanup", "balance").listAmbiguousCleanups()).isNotEmpty();
  }

  @Test
  void withholdsRefundThatIsNoPlainAmount() {
    assertThat(runCase("payInSameTurn", "text").call("getTotal")).isEqualTo("100");
    assertThat(runCase("payAfterSleep", "text").call("getTotal")).isEqualTo("100");
  }

  @Test
  void reportsRefundInTextInLaterTurn() {
    assertThat(runCase("refundInNextTurn", "text").listAmbiguousCleanups())
        .last()
        .asString()
        .contains("saved: state.text");
  }

  @Test
  @ExpectedToFail(
      value = "The refund of an undone payment in a new record is saved, and only reported",
      withExceptions = AssertionError.class)
  void withholdsRefundInNewRecord() {
    assertThat(runCase("payInSameTurn", "newRecord").call("getTotal")).isEqualTo("100");
  }

  @Test
  void undoesRefusedBodyOfAsyncLoop() {
    assertThat(runCase("refuseInAsyncLoop", "balance").call("getTotal")).isEqualTo("100");
  }

  @Test
  void undoesErrorThatCallbackTurnsIntoRefusal() {
    assertThat(runCase("refuseInCallback", "balance").call("getTotal")).isEqualTo("100");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "payAndWinPrize, false",
    "payTwiceAndWinPrize, false",
    "refundResponse, false",
    "refundByMessage, false",
    "refundUndonePaymentUnderFlag, false",
    "revokeUndonePrizeUnderFlag, false",
    "refundUndoneDebtUnderFlag, false",
    "cancelTimerUnderFlag, false",
    "refundUnderStateFlag, true"
  })
  void offersRetryOnlyIfChangesMayBeDueAsListed(String name, boolean isRetryable) {
    assertThat(runCase(name, "balance").unhandledFailures.getFirst().details() != null)
        .isEqualTo(isRetryable);
  }

  @Test
  void offersNoRetryOfReversalInLaterTurnOrInText() {
    assertThat(runCase("refundAfterResponse", "balance").unhandledFailures.getLast().details())
        .isNull();
    assertThat(runCase("payAfterCall", "text").unhandledFailures.getLast().details()).isNull();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"text", "newRecord", "appendedEntry", "copiedElement", "mappedArray"})
  void offersNoRetryOfUndonePaymentInTextUnderFlag(String account) {
    assertThat(
            runCase("refundUndonePaymentUnderFlag", account).unhandledFailures.getLast().details())
        .isNull();
  }

  @Test
  void savesOrReportsRefundInIteratorReturn() {
    TestObject object = runCase("refundInIteratorReturn", "balance");
    assertThat(object.call("getTotal").equals("100") || !object.unhandledFailures.isEmpty())
        .isTrue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "refundAfterUndonePrize, 100",
    "payAfterUntrackedChange, 120",
    "refundAroundLoopWhoseGeneratorChanges, 100",
    "refundInIteratorReturn, 100",
    "refuseInIteratorReturn, 100",
    "refundInIteratorReturnAfterBreak, 100"
  })
  void savesOnlyRefundOfSavedPayment(String name, String expectedTotal) {
    for (String account : List.of("balance", "property", "addedKey", "element")) {
      assertThat(runCase(name, account).call("getTotal")).as(account).isEqualTo(expectedTotal);
    }
  }

  @Test
  void reportsWithheldAmountOfElement() {
    assertThat(runCase("refundUndonePaymentUnderFlag", "element").listAmbiguousCleanups())
        .singleElement()
        .asString()
        .contains("withheld: state.stacks[\"0\"] += 30");
  }

  @Test
  void appliesNoWithheldNumberIfItHasChanged() {
    TestObject object = runCase("refundUnderStateFlag", "property");
    object.run(HandlerKind.METHOD, "runCase", formatArguments("addOne", "property"));
    String changes = new String(object.unhandledFailures.getLast().details(), UTF_8);
    assertThat(object.run(HandlerKind.WITHHELD_CHANGES, "changes", changes).failure().reason())
        .isEqualTo("state_changed");
  }

  @Test
  @ExpectedToFail(
      value = "A change after a join is withheld if a refused branch's finally ends last",
      withExceptions = AssertionError.class)
  void savesChangeAfterJoinWithRefusedBranch() {
    // Interpreted code saves the change.
    TestObject object = new TestObject(COMPILED, mode);
    object.run(
        HandlerKind.METHOD, "runCase", formatArguments("creditAfterSettlingRefusal", "balance"));
    assertThat(object.call("getTotal")).isEqualTo("101");
  }

  @Test
  void undoesChangesIfRefusalWaitsInOuterFinally() {
    assertThat(runCase("refuseBeforeLockedBranch", "balance").call("getTotal")).isEqualTo("100");
  }

  @Test
  void keepsChangesIfFallbackPrecedesItsTimeout() {
    TestObject object = new TestObject(release, mode);
    object.start(HandlerKind.METHOD, "runCase", formatArguments("recoverBeforeTimeout", "balance"));
    object.completeOperation(0);
    object.completeOperation(0);
    assertThat(object.completeOperation(1).result()).isNotNull();
    assertThat(object.call("getTotal")).isEqualTo("150");
  }

  @Test
  @ExpectedToFail(
      value = "Changes are undone if a catch recovers only for a specific value of a response",
      withExceptions = AssertionError.class)
  void keepsChangesIfRecoveryDependsOnValueOfResponse() {
    assertThat(runCase("recoverIfStatusMatches", "balance").call("getTotal")).isEqualTo("150");
  }

  @Test
  @ExpectedToFail(
      value = "Changes stay if a catch fails only for a specific value of a response",
      withExceptions = AssertionError.class)
  void undoesChangesIfFailureDependsOnValueOfResponse() {
    assertThat(runCase("failIfFallbackIsDeclined", "balance").call("getTotal")).isEqualTo("100");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "recoverIfStatusMatches, undone",
    "recoverUnlessBanned, undone",
    "recoverWithRecursionOnResponse, undone",
    "recoverWithoutEarlierCall, undone",
    "recoverAfterReply, undone",
    "recoverAndRefuseLater, undone",
    "failAfterReply, saved",
    "refuseAfterSettlingOtherBranch, saved",
    "failIfFallbackIsDeclined, saved"
  })
  void reportsOutcomeThatContradictsRecoveryCheck(String name, String expectedOutcome) {
    assertThat(runCase(name, "balance").listAmbiguousCleanups())
        .last()
        .asString()
        .containsPattern(expectedOutcome + ": those before (the caught )?TypeError");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"refuseAfterJoinAndWait", "refuseAfterCatchInBranch"})
  void keepsChangesOfHandledErrorBesideOtherBranch(String name) {
    assertThat(runCase(name, "balance").call("getTotal")).isEqualTo("150");
  }

  @Test
  @ExpectedToFail(
      value = "Changes stay if another branch awaits again before the handler fails",
      withExceptions = AssertionError.class)
  void undoesChangesIfHandlerRefusesAfterSettlingOtherBranch() {
    assertThat(runCase("refuseAfterSettlingOtherBranch", "balance").call("getTotal"))
        .isEqualTo("100");
  }

  @Test
  @ExpectedToFail(
      value = "An undone increase that equals a saved decrease by chance is reported as a refund",
      withExceptions = AssertionError.class)
  void reportsNoUndoneAssignmentOfEarlierValue() {
    assertThat(runCase("refuseAfterRestoringLevel", "balance").listAmbiguousCleanups()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A recovery is not noticed if the handler then only waits for an earlier operation",
      withExceptions = AssertionError.class)
  void reportsUndoneChangesIfHandlerFailsAfterEarlierBranch() {
    TestObject object = new TestObject(release, mode);
    object.start(
        HandlerKind.METHOD,
        "runCase",
        formatArguments("recoverAndRefuseAfterEarlierBranch", "balance"));
    // The sleep has index 0 and ends after the three calls.
    for (int index : new int[] {1, 1, 1, 0}) {
      object.completeOperation(index);
    }
    assertThat(object.listAmbiguousCleanups()).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A failure after a handled error and a wait for another branch gets a dead letter",
      withExceptions = AssertionError.class)
  void reportsNoHandledErrorBesideOtherBranch() {
    assertThat(runCase("refuseAfterJoinAndWait", "balance").listAmbiguousCleanups()).isEmpty();
  }

  @Test
  void undoesChangesIfHandlerRefusesAfterForwardingResponse() {
    assertThat(runCase("refuseAfterForwardingResponse", "balance").call("getTotal"))
        .isEqualTo("100");
  }

  @Test
  void undoesChangesIfHandlerRefusesAfterMintOfResponse() {
    assertThat(runCase("refuseAfterMintOfResponse", "property").getState()).contains("'gold':0");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "unlockAndThrowInFinally",
    "deleteLockAndThrowInFinally",
    "unlockAndThrowUnderCounter",
    "unlockAndThrowInGenerator"
  })
  void reportsUndoneUnlockOfCleanupThatThrows(String name) {
    TestObject object = runCase(name, "balance");
    assertThat(object.getState()).contains("'isBusy':true");
    assertThat(object.listAmbiguousCleanups())
        .singleElement()
        .asString()
        .contains("undone: a write of state.isBusy");
  }

  @Test
  void reportsNoUndoneUnlockThatOuterCleanupRepeats() {
    TestObject object = runCase("unlockAgainInOuterFinally", "balance");
    assertThat(object.getState()).contains("'isBusy':false");
    assertThat(object.unhandledFailures).isEmpty();
  }

  @Test
  void withholdsNoSleepAfterUndoneTurn() {
    TestObject object = runCase("refuseTwiceAfterSleeps", "balance");
    assertThat(object.getState()).doesNotContain("isUnlocked");
    assertThat(object.unhandledFailures).isEmpty();
  }

  @Test
  void savesNoRefusedChangeAfterWithheldCall() {
    assertThat(runCase("refuseTwiceAfterCalls", "balance").getState()).doesNotContain("isUnlocked");
  }

  @Test
  void savesCurrentTimeAfterUndoneTurn() {
    assertThat(runCase("assignTimeAfterRefusal", "property").unhandledFailures).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"assignDeadlineAfterRefusal", "assignDeadlineInFinally", "shortenDeadlineInFinally"})
  void savesDeadlineAfterUndoneTurn(String name) {
    TestObject object = runCase(name, "property");
    assertThat(object.unhandledFailures).isEmpty();
    assertThat(object.getState())
        .contains("'valueInCleanup':" + (object.host.getWallTimeMillis() - 1 + 5));
  }

  @Test
  @ExpectedToFail(
      value = "After an undone turn, a time in seconds counts as an amount",
      withExceptions = AssertionError.class)
  void savesScaledTimeAfterUndoneTurn() {
    assertThat(runCase("assignScaledTimeAfterRefusal", "property").unhandledFailures).isEmpty();
  }

  @Test
  void withholdsRefundThatEqualsElapsedTime() {
    assertThat(runCase("refundElapsedTime", "property").call("getTotal")).isEqualTo("105");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"unlockWithRandomId", "unlockWithVersion"})
  void sendsUnconditionalMessageOfCancelledHandler(String name) {
    assertThat(cancelCase(name, "balance").host.effects)
        .anyMatch(effect -> effect.contains("unlock"));
  }

  @Test
  @ExpectedToFail(
      value = "A cancelled handler's unlock in a copy of a record is withheld",
      withExceptions = AssertionError.class)
  void savesUnconditionalCopyOfCancelledHandler() {
    TestObject object = cancelCase("unlockInCopy", "balance");
    assertThat(object.getState()).contains("{'gold':0,'isLocked':false}");
    assertThat(object.unhandledFailures).isEmpty();
  }

  private TestObject cancelCase(String name, String account) {
    TestObject object = new TestObject(release, mode);
    long handlerId =
        object.start(HandlerKind.METHOD, "runCase", formatArguments(name, account)).handlerId();
    Failure cancellation = Failure.createScriptError("cancelled");
    assertThat(object.cancelHandler(handlerId, cancellation).failure()).isEqualTo(cancellation);
    return object;
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "refundUnlessDone",
    "refundUnlessResult",
    "refundUnlessResultProperty",
    "refundUnlessNumericKey",
    "refundUnlessResultIsUsed",
    "refundUnlessDoneInTime"
  })
  void withholdsRefundOfCancelledHandlerUntilRetry(String name) {
    for (String account : List.of("balance", "property", "addedKey", "text")) {
      TestObject object = cancelCase(name, account);
      assertThat(object.call("getTotal")).as(account).isEqualTo("70");
      assertThat(object.getState()).contains("'level':1,");
      assertThat(object.listAmbiguousCleanups())
          .singleElement()
          .asString()
          .containsPattern("withheld: (mint gold 30|state[.a-z]+ \\+= 30|state.text = \"0\")")
          .doesNotContain("level");
      String changes = new String(object.unhandledFailures.getFirst().details(), UTF_8);
      object.run(HandlerKind.WITHHELD_CHANGES, "changes", changes);
      assertThat(object.call("getTotal")).as(account).isEqualTo("100");
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "releaseAfterCall",
    "releaseInEndlessLoop",
    "clearLocksAfterCall",
    "refundUnlessSlept",
    "refundUnlessExchanged"
  })
  void savesFinallyOfCancelledHandlerThatDependsOnNoCall(String name) {
    TestObject object = cancelCase(name, "balance");
    assertThat(object.call("getTotal")).isEqualTo("100");
    assertThat(object.getState()).contains("'level':1,");
    assertThat(object.unhandledFailures).isEmpty();
  }

  @Test
  void savesAndReportsConditionalReleaseOfCancelledHandler() {
    TestObject object = cancelCase("releaseUnlessReleased", "balance");
    assertThat(object.getState()).contains("'level':1,");
    assertThat(object.listAmbiguousCleanups())
        .singleElement()
        .asString()
        .contains("saved: state.level += -1");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "refundUnlessStatus, 30",
    "returnItemUnlessStatus, state.purse",
    "returnKeyUnlessStatus, state.purse.gold",
    "clearDebtUnlessStatus, state.debt",
    "reduceDebtUnlessStatus, state.purse.gold += -30",
    "resetClaimUnlessStatus, state.isClaimed = false",
    "sendUnlessStatus, bank/1",
    "refundPrepaidUnlessStatus, 30",
    "refundUnlessSecondCall, 30",
    "sendUnlessSecondCall, bank/1"
  })
  void reportsSavedRefundOfCancelledHandler(String name, String expectedText) {
    for (String account : ACCOUNTS) {
      assertThat(cancelCase(name, account).listAmbiguousCleanups())
          .as(account)
          .singleElement()
          .asString()
          .contains("saved: ", expectedText);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "A cancelled handler's refund that depends on the value of a response is saved, and only reported",
      withExceptions = AssertionError.class)
  void withholdsRefundThatDependsOnValueOfResponse() {
    assertThat(cancelCase("refundUnlessStatus", "balance").call("getTotal")).isEqualTo("70");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "releaseAfterInvalidState, true",
    "releaseAfterInvalidState, false",
    "releaseBeforeInvalidState, false",
    "releaseAfterWaitWithInvalidState, false"
  })
  void savesUnconditionalFinallyOfInvalidTurnWithoutDeadLetter(String name, boolean isRejected) {
    TestObject object = new TestObject(release, mode);
    object.start(HandlerKind.METHOD, "runCase", formatArguments(name, "balance"));
    StepResult result =
        isRejected
            ? object.rejectOperation(0, Failure.createScriptError("callee"))
            : object.completeOperation(0);
    assertThat(result.failure().message()).contains("NaN");
    assertThat(object.getState()).contains("'level':1,");
    assertThat(object.unhandledFailures).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"resetLevel, 0", "leaveQueue, 1"})
  void leavesSameStateAsNodeJs(String method, int expectedLevel) {
    TestObject object = new TestObject(release, mode);
    object.callExpectingFailure(method);
    assertThat(object.getState()).endsWith("'level':" + expectedLevel + ",'queue':['other']}");
  }
}

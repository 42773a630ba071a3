package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What remains of a turn that fails, and of a handler that is cancelled. */
@ParameterizedClass
@CsvSource({"true, NEVER", "true, FROM_SNAPSHOTS", "false, FROM_DELTAS"})
class FailedTurnTest {
  private static final String SOURCE = TestObject.readResource("failed-turns.js");
  private static final LoadedRelease COMPILED =
      TestObject.compile(new GraalEngine(null, true), SOURCE);
  private static final LoadedRelease INTERPRETED =
      TestObject.compile(new GraalEngine(null, false), SOURCE);

  /** Version 0.2.0 has saved the whole failed turn of {@code failOneBranch}, with its mint. */
  private static final String LOG_OF_0_2_0 =
      "EAASAQMHAgABDmVudHJpZXMIAwAAAQEGAQECDWZhaWxPbmVCcmFuY2gCe30AAAEqAwEAAICmpR8AAAMBAQACe30BAOgHmYOIBgEQAwIAAQEABg5maW5hbGx5AA==";

  private final TestObject object;

  FailedTurnTest(boolean isCompiled, ReloadMode mode) {
    object = new TestObject(isCompiled ? COMPILED : INTERPRETED, mode);
  }

  @AfterEach
  void leavesNoHandler() {
    object.reload();
    assertThat(object.instance.listHandlers()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          finallyBlock              | 0  | 'finally'
          finallyCallback           | 0  | 'finally'
          refundUnderLocalFlag      | 10 | 'finally'
          failAfterFinally          | 0  | true
          failAfterCatch            | 0  | 'callee'
          skipCatchOfSuccessfulCall | 0  | 'finally'
          catchOwnClass             | 0  | 'sword 3'
          awaitInCleanups           | 0  | 'catch','finally'
          mintBeforeAwaitingFinally | 0  | 'finally'
          mintBeforeAwaitingCatch   | 0  | 'finally','no'
          mintBeforeAwaitingCallback| 0  | 'refund'
          catchAfterAwaitingFinally | 0  | true
          mintUnderLock             | 0  | 'lock',false
          mintInFirstTurn           | 0  | 'pay','refund'
          mintInParallelTries       | 0  | 1
          awaitLocalValueInFinally  | 0  | 'callback','finally'
          failOneBranch             | 0  | 'finally','sibling'
          refundAfterSleep          | 5  | ""
          """)
  void savesOnlyCleanup(String method, long expectedBalance, String expectedEntries) {
    Failure failure = object.run(HandlerKind.METHOD, method, "{}").failure();
    assertThat(failure.reason()).as(failure.message()).isEqualTo("no");
    assertThat(object.getState()).isEqualTo("{'entries':[" + expectedEntries + "]}");
    assertThat(object.host.balance).isEqualTo(expectedBalance);
    assertThat(object.host.logLines).isEmpty();
    assertThat(object.listAmbiguousCleanups()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "refundDelivery, mint gold 5",
    "refundByCall, create voucher/1",
    "refundByExchange, exchange",
    "refundAfterAwait, send [bank/1] refund {\"gold\":5}",
    "refundAfterInvalidState, state.account.items.length += 1 [\"sword\"]",
    "refundBeforeRefusal, state.account.gold += 5",
    "refundUnderStateFlag, state.account.debt = undefined",
    "refundAfterRecovery, mint gold 5",
    "sendFlag, send [bank/1] settle {\"isDelivered\":false}",
    "storeFlag, state.account.status = \"refund\""
  })
  void withholdsRefundOfSuccessfulCall(String method, String expectedReport) {
    object.call("openAccount");
    String expectedState = object.getState().replace("'entries':[]", "'entries':['finally']");
    object.callExpectingFailure(method);
    object.reload();
    assertThat(object.getState()).isEqualTo(expectedState);
    assertThat(object.host.balance).isZero();
    assertThat(object.host.effects).isEmpty();
    assertThat(object.listAmbiguousCleanups())
        .singleElement()
        .asString()
        .contains("withheld: ", expectedReport);
  }

  private StepResult applyWithheldChanges() {
    String changes = new String(object.unhandledFailures.getFirst().details(), UTF_8);
    return object.run(HandlerKind.WITHHELD_CHANGES, "changes", changes);
  }

  @Test
  void appliesWithheldChanges() {
    object.call("openAccount");
    object.callExpectingFailure("refundDelivery");
    assertThat(applyWithheldChanges().failure()).isNull();
    object.reload();
    assertThat(object.getState())
        .contains(
            "{'gold':15,'items':['sword'],'orders':{'$sortedMap':[['sword',1]]},'voucher':{'gold':5}}");
    assertThat(object.host.balance).isEqualTo(5);
    assertThat(object.host.effects).containsExactly("send [bank/1] refund {\"gold\":5}");
  }

  @Test
  void appliesNoWithheldChangeIfAssignedValueHasChanged() {
    object.call("openAccount");
    object.callExpectingFailure("refundDelivery");
    object.callExpectingFailure("refundUnconditionally");
    String expectedState = object.getState();
    assertThat(applyWithheldChanges().failure().reason()).isEqualTo("state_changed");
    assertThat(object.getState()).isEqualTo(expectedState);
    assertThat(object.host.balance).isEqualTo(5);
  }

  @Test
  void appliesWithheldCreationButNoExchange() {
    object.callExpectingFailure("refundByCall");
    applyWithheldChanges();
    assertThat(object.host.effects).containsExactly("create voucher/1 in null");
    object.callExpectingFailure("refundByExchange");
    assertThat(object.unhandledFailures.getLast().details()).isNull();
  }

  @Test
  void withholdsCallOfFinallyAfterInvalidState() {
    object.call("openAccount");
    assertThat(object.callExpectingFailure("callAfterInvalidState")).contains("NaN");
    assertThat(object.host.effects).isEmpty();
    assertThat(object.listAmbiguousCleanups()).singleElement().asString().contains("voucher/1");
  }

  @Test
  void withholdsOtherElementOfSameArray() {
    object.call("openAccount");
    object.callExpectingFailure("refundInsteadOfReceipts");
    assertThat(object.getState()).contains("'items':[]");
  }

  @Test
  void withholdsRepeatedRefundInLaterTurn() {
    object.call("openAccount");
    object.callExpectingFailure("refundTwice");
    assertThat(object.getState()).contains("'gold':15");
  }

  @Test
  void endsCleanupThatPollsWithWithheldCalls() {
    assertThat(object.callExpectingFailure("pollForRefund")).contains("withheld");
    assertThat(object.host.effects).isEmpty();
  }

  @Test
  void recoversInLoopWithoutReport() {
    assertThat(object.call("retryAfterRefusal")).isEqualTo("2");
    assertThat(object.host.balance).isEqualTo(5);
    assertThat(object.listAmbiguousCleanups()).isEmpty();
  }

  @Test
  void limitsRefundToAmountOfFirstRun() {
    object.call("openAccount");
    object.callExpectingFailure("refundRemainder");
    assertThat(object.getState()).contains("'gold':12");
    assertThat(object.host.balance).isEqualTo(2);
    assertThat(object.listAmbiguousCleanups())
        .singleElement()
        .asString()
        .contains("mint gold 3", "gold += 3");
  }

  @Test
  void savesRefundThatBothRunsMake() {
    object.call("openAccount");
    object.callExpectingFailure("refundUnconditionally");
    assertThat(object.getState()).contains("'gold':15,'items':['sword']", "'voucher'", "'time'");
    assertThat(object.host.balance).isEqualTo(5);
    assertThat(object.host.effects).hasSize(1);
    assertThat(object.listAmbiguousCleanups()).isEmpty();
  }

  @Test
  void reportsFinallyOfTurnThatRuntimeEndsAfterSuccessfulCall() {
    object.callExpectingFailure("awaitForever");
    assertThat(object.listAmbiguousCleanups())
        .singleElement()
        .asString()
        .contains("saved: state.entries");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void undoesMintBeforeOrdinaryErrorWhenAwaitingCatchRethrows(boolean isFirstTurn) {
    StepResult result =
        object.run(
            HandlerKind.METHOD, "mintBeforeRethrowingCatch", "{'isFirstTurn':" + isFirstTurn + "}");
    assertThat(result.failure().message()).contains("sword");
    assertThat(object.getState()).isEqualTo("{'entries':['sword']}");
    assertThat(object.host.balance).isZero();
  }

  @ParameterizedTest
  @CsvSource({"leaveInvalidState, NaN", "awaitForever, nothing can settle"})
  void runsFinallyOfHandlerThatRuntimeEnds(String method, String expectedMessage) {
    assertThat(object.callExpectingFailure(method)).contains(expectedMessage);
    assertThat(object.getState()).isEqualTo("{'entries':['finally']}");
  }

  @Test
  void undoesMintBeforeOrdinaryErrorWhenFinallyAwaits() {
    StepResult result =
        object.run(HandlerKind.METHOD, "mintBeforeAwaitingFinally", "{\"isRefusal\":false}");
    assertThat(result.failure().message()).contains("sword");
    assertThat(object.getState()).isEqualTo("{'entries':['finally']}");
    assertThat(object.host.balance).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 5"})
  void undoesOnlyRefusalWhenAwaitingCatchRecovers(boolean isRefusal, long expectedBalance) {
    StepResult result =
        object.run(
            HandlerKind.METHOD, "recoverInAwaitingCatch", "{\"isRefusal\":" + isRefusal + "}");
    assertThat(result.failure()).isNull();
    assertThat(object.getState()).isEqualTo("{'entries':['recovered']}");
    assertThat(object.host.balance).isEqualTo(expectedBalance);
  }

  @Test
  void runsOnlyFinallyOfCancelledHandler() {
    long handlerId = object.start("waitForCancellation").handlerId();
    Failure cancellation = Failure.createScriptError("cancelled");
    StepResult result = object.cancelHandler(handlerId, cancellation);

    assertThat(result.failure()).isEqualTo(cancellation);
    assertThat(object.getState()).isEqualTo("{'entries':['finally callback','finally']}");
    assertThat(object.host.operations.getLast().target()).isEqualTo("lock/1");
    assertThat(object.host.balance).isZero();
  }

  @Test
  void undoesOnlyRejectedCallbacksAfterReply() {
    assertThat(object.start("rejectAfterReply").result()).isNotNull();
    assertThat(object.completeOperation(0).unhandledFailure().reason()).isEqualTo("no");
    assertThat(object.completeOperation(0).unhandledFailure()).isNull();
    assertThat(object.getState()).isEqualTo("{'entries':['shared','finally']}");
    assertThat(object.host.balance).isEqualTo(3);
  }

  @Test
  void replaysFailedTurnThatEarlierVersionSaved() {
    object.host.releases.put(1, COMPILED);
    object.sections.clear();
    object.sections.add(Base64.getDecoder().decode(LOG_OF_0_2_0));
    object.reload();
    object.saveStep(object.instance.resolve(1, 1, new byte[0], object.host));
    assertThat(object.getState()).isEqualTo("{'entries':['finally','sibling']}");
  }
}

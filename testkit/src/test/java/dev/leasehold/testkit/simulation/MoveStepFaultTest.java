package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.MoveStep;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Interrupts a move at each kind of step on each shard that logs it, with each kind of fault. */
class MoveStepFaultTest extends RangeMoveTestBase {
  record Moment(int shardId, Class<? extends MoveStep> type, boolean isEnd) {
    boolean matches(int proposerId, MoveStep step) {
      return proposerId == shardId
          && type.isInstance(step)
          && isEnd == (step instanceof MoveStep.EndHold end && end.slice().isEnd());
    }
  }

  static Stream<Arguments> listFaults() {
    Stream<Moment> holds =
        Stream.of(SOURCE, DESTINATION, OTHER)
            .flatMap(
                shardId ->
                    Stream.of(
                        new Moment(shardId, MoveStep.Hold.class, false),
                        new Moment(shardId, MoveStep.EndHold.class, false),
                        new Moment(shardId, MoveStep.EndHold.class, true)));
    Stream<Moment> others =
        Stream.of(
            new Moment(SOURCE, MoveStep.BeginMove.class, false),
            new Moment(DESTINATION, MoveStep.BeginCopy.class, false),
            new Moment(DESTINATION, MoveStep.StorePage.class, false),
            new Moment(SOURCE, MoveStep.Commit.class, false),
            new Moment(SOURCE, MoveStep.DropRows.class, false),
            new Moment(SOURCE, MoveStep.EndMove.class, false));
    return Stream.concat(holds, others)
        .flatMap(
            moment ->
                Stream.of(MoveStepFaults.Fault.values())
                    .filter(fault -> moment.shardId() != SOURCE || !fault.hitsSource())
                    .map(fault -> Arguments.of(moment, fault)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void keepsEveryMessageInOrder(Moment moment, MoveStepFaults.Fault fault) {
    CompletableFuture<Boolean> injection = new CompletableFuture<>();
    watchSteps(
        (shardId, step) ->
            moment.matches(shardId, step) && injection.complete(true) ? fault : null);
    startStreams();

    moveWholeRange();

    assertThat(injection).isDone();
    checkStreams();
    moves.checkCleanup();
  }
}

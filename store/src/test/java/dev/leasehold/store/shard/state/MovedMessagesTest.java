package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica of the pair has its messages in memory, and the other in storage. */
class MovedMessagesTest {
  private static final ShardMap MAP = ShardMap.createUniform(ReplicaPair.SHARD_COUNT, false);
  private static final String LOCAL_ID = ReplicaPair.findObjectId("box", 0);
  private static final String REMOTE_ID = ReplicaPair.findObjectId("box", 1);
  private static final MoveStep.SliceId SLICE = new MoveStep.SliceId(1, 1);
  private static final byte[] PAYLOAD = new byte[1 << 20];

  private ReplicaPair replicas;

  @BeforeEach
  void openReplicas(@TempDir Path directory) throws IOException {
    replicas = new ReplicaPair(directory);
  }

  @AfterEach
  void closeReplicas() throws IOException {
    replicas.close();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "20, 1", "33, 2"})
  void commitForwardsALargeBacklogInSteps(int messageCount, int furtherStepCount) {
    HashRange range = MAP.listRanges(0).getFirst();
    replicas.applyCommand(
        new Command.Receive(
            1,
            IntStream.range(0, messageCount)
                .mapToObj(
                    sequence ->
                        ChannelMessage.Chunk.encodeSend(
                            sequence, REMOTE_ID, List.of(LOCAL_ID), PAYLOAD))
                .toList()));
    applyStep(new MoveStep.Hold(SLICE, range, 0, 1, MAP.version()));

    applyStep(new MoveStep.Commit(SLICE, replicas.state.createHandover(range, Map.of())));

    for (int step = 0; step < furtherStepCount; step++) {
      assertThat(replicas.state.moves.isForwarding()).isTrue();
      applyStep(new MoveStep.ForwardMessages());
    }

    assertThat(replicas.state.moves.isForwarding()).isFalse();
    assertThat(replicas.state.getShardMap()).isEqualTo(MAP.reassignRange(range, 1));
    assertThat(replicas.state.outboxes[1].getMessageCount()).isEqualTo(messageCount);
    assertThat(replicas.state.messages.getCount()).isZero();
  }

  @Test
  void destinationOwnsTheSliceOnlyAfterTheLastStepOfALongRelease() {
    HashRange range = MAP.listRanges(1).getFirst();
    ReplicaPair.Lease lease = replicas.acquireLease(LOCAL_ID);
    applyStep(new MoveStep.Hold(SLICE, range, 1, 0, MAP.version()));
    var sends = Collections.nCopies(6, new TurnRecord.OutgoingMessage(List.of(REMOTE_ID), PAYLOAD));
    replicas.applyCommand(
        replicas.createBatch(
            lease,
            new TurnRecord(
                LOCAL_ID,
                lease.epoch(),
                1,
                1,
                TurnInput.NONE,
                ObjectFlags.EXISTS,
                0,
                new byte[0],
                sends,
                List.of(),
                List.of(),
                null)));
    var end = new MoveStep.EndHold(SLICE, 1, MAP.reassignRange(range, 0), null, 0);

    applyStep(end);
    assertThat(replicas.state.messages.getCount()).isEqualTo(4);
    assertThat(replicas.state.getShardMap()).isEqualTo(MAP);

    applyStep(end);
    assertThat(replicas.state.messages.getCount()).isEqualTo(6);
    assertThat(replicas.state.getOutboxSize()).isZero();
    assertThat(replicas.state.getShardMap()).isEqualTo(end.shardMap());
  }

  private void applyStep(MoveStep step) {
    replicas.applyCommand(new Command.ApplyMoveStep(step));
  }
}

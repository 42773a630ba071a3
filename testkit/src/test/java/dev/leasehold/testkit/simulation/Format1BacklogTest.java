package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.shard.state.Command;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Format 1 kept a shard's messages to itself in an outbox, which new messages bypass. */
class Format1BacklogTest extends ScriptedClusterTestBase {
  private static final int MESSAGE_COUNT = 200;

  Format1BacklogTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({});
        """);
  }

  @Test
  void registersNoWorkerBeforeTheOldMessagesAreQueued() {
    long registrationId = getStatus().registrations().size() + 1L;
    cluster.killNode("worker-0");
    byte[] payload = new byte[200_000];
    payload[0] = ChainRoot.RESULT;
    var send = new TurnRecord.OutgoingMessage(List.of("box/receiver"), payload);
    var record =
        new TurnRecord(
            "box/sender",
            1,
            1,
            1,
            TurnInput.NONE,
            0,
            0,
            new byte[0],
            Collections.nCopies(MESSAGE_COUNT, send),
            List.of(),
            List.of(),
            null);
    List<Command> commands =
        List.of(
            new Command.Register("old"),
            new Command.Acquire(registrationId, List.of("box/sender")),
            new Command.Version1Batch(registrationId, 1, TurnRecord.CODEC.encode(record)));
    cluster
        .shards
        .getFirst()
        .commitBetweenTerms(Command.Entry.CODEC.encode(new Command.Entry(1, commands)));
    cluster.startNode("worker-1");

    ShardResponse.Status status = getStatus();
    for (int count = 0; count < 5_000 && !hasNewWorker(status); count++) {
      status = getStatus();
    }
    assertThat(hasNewWorker(status)).isTrue();
    assertThat(status.queuedInputCount()).isEqualTo(MESSAGE_COUNT);
  }

  private static boolean hasNewWorker(ShardResponse.Status status) {
    return status.registrations().stream()
        .anyMatch(registration -> registration.workerName().equals("worker-1"));
  }

  private ShardResponse.Status getStatus() {
    return (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
  }
}

package dev.leasehold.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusRoutesTest {
  @Test
  void leaseCountOfWorkerIsUnknownWhileShardDoesNotAnswer() {
    List<ShardResponse> shards = List.of(new ShardResponse.Failure(ErrorCode.UNAVAILABLE, ""));

    assertThat(StatusRoutes.countLeases(createNode(NodeRole.WORKER), shards)).isNull();
    assertThat(StatusRoutes.countLeases(createNode(NodeRole.STORE), shards)).isZero();
  }

  private static NodeInfo createNode(NodeRole role) {
    return new NodeInfo("node", role, "", 1, null, null, null, List.of(), 0);
  }
}

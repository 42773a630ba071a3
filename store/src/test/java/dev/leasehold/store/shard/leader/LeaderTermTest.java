package dev.leasehold.store.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.transport.QueueLevel;
import dev.leasehold.transport.netty.NettyEventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaderTermTest {
  @Test
  void failedReadEndsTermInsteadOfEscapingFromReaderThread() throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("sequencer")) {
      LeaderTerm term =
          new LeaderTerm(
              0,
              () -> new ShardRouting(ShardMap.createUniform(1, false), 0),
              loop,
              Runnable::run,
              () -> outcome.complete("handover"),
              () -> QueueLevel.SHORT);

      term.<String>runInBackground(
          () -> {
            throw new IllegalStateException("The storage view is closed");
          },
          outcome::complete);

      assertThat(outcome.get(30, TimeUnit.SECONDS)).isEqualTo("handover");
    }
  }
}

package dev.leasehold.store.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.shard.state.ShardState;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A warm-up whose records are rejected, or whose calls stall, would compile the wrong branches. */
final class LeaderWarmUpTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void syntheticClientsAreServedThroughElectionsAndFailovers(int shardCount) {
    int stepCount = 3 * WarmUpCluster.STEPS_PER_TERM;

    WarmUpCluster cluster =
        LeaderWarmUp.runCluster(shardCount, stepCount, SimpleMeterRegistry::new).join();

    assertThat(cluster.getReplyCount()).isGreaterThan(stepCount);
    assertThat(cluster.listStates()).hasSize(shardCount);
    for (ShardState state : cluster.listStates()) {
      assertThat(state.getAppliedRecordCount()).isGreaterThan(5L * stepCount);
      assertThat(state.getRejectedRecordCount()).isLessThan(state.getAppliedRecordCount() / 100);
      assertThat(state.getExpiredRegistrationCount()).isGreaterThanOrEqualTo(2);
    }
  }
}

package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WeightedShareTest {
  /** A lapsed lease makes ticks without credit pending, and another thread renews it. */
  @Test
  void runsNothingIfTheWorkHasStoppedBeingPendingSinceTheCheck() {
    Work ticks =
        new Work() {
          private int checkCount;

          @Override
          public boolean isPending() {
            return checkCount++ == 0;
          }

          @Override
          public long runNext() {
            throw new AssertionError("The ticks have no credit");
          }
        };
    Work share = new WeightedShare(ticks, 1, new RunQueue(RunQueue.Kind.VOLATILE, _ -> 1));

    assertThat(share.isPending()).isTrue();
    assertThat(share.runNext()).isZero();
  }
}

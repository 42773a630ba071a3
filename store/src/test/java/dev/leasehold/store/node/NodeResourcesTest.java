package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeResourcesTest {
  @Test
  void exceptionOnAClientLoopIsNotFatal() {
    CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    try (NodeResources resources = new NodeResources(1, fatalError::complete)) {
      var loop = resources.getClientLoops().getFirst();
      loop.execute(
          () -> {
            throw new IllegalArgumentException("invalid request");
          });
      loop.execute(
          () -> {
            throw new LinkageError("broken runtime");
          });
      assertThat(fatalError.orTimeout(10, TimeUnit.SECONDS).join())
          .isInstanceOf(LinkageError.class);
    }
  }

  /** Elections run on this executor, and one of them can block for good on a failed disk. */
  @Test
  void runsBlockingTasksWhileOthersAreBlocked() throws InterruptedException {
    int taskCount = Runtime.getRuntime().availableProcessors() + 1;
    CountDownLatch allStarted = new CountDownLatch(taskCount);
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (NodeResources resources = new NodeResources(1, release::completeExceptionally)) {
      for (int index = 0; index < taskCount; index++) {
        resources
            .getBlockingExecutor()
            .execute(
                () -> {
                  allStarted.countDown();
                  release.join();
                });
      }
      boolean haveAllStarted = allStarted.await(10, TimeUnit.SECONDS);
      release.complete(null);
      assertThat(haveAllStarted).isTrue();
    }
  }
}

package dev.leasehold.admin.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TaskGroupTest {
  private static final Task BLOCKED_TASK = () -> new CountDownLatch(1).await();

  @Test
  void reportsErrorWhileAnotherTaskIsRunning() {
    Error failure = new StackOverflowError();
    try (TaskGroup group = new TaskGroup(2)) {
      group.trySubmitTask("blocked", BLOCKED_TASK);
      group.trySubmitTask(
          "failing",
          () -> {
            throw failure;
          });
      assertThatThrownBy(group::awaitTasks).isSameAs(failure);
    }
  }

  @Test
  void namesUnfinishedTaskAtTimeoutAndCancelsItWithoutFailure() throws Exception {
    TaskGroup group = TaskGroup.createVirtual(1, Duration.ZERO);
    CountDownLatch started = new CountDownLatch(1);
    AtomicBoolean hasExceededConcurrency = new AtomicBoolean();
    try (group) {
      group.submitTask(
          "orc/1",
          () -> {
            started.countDown();
            BLOCKED_TASK.run();
          });
      started.await();
      group.trySubmitTask("orc/2", () -> hasExceededConcurrency.set(true));
      assertThatThrownBy(group::awaitTasks).hasMessageContaining("such as [orc/1]");
    }
    group.throwFirstFailure();
    assertThat(hasExceededConcurrency).isFalse();
  }
}

package dev.leasehold.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacedIoLoopTest {
  private final NettyEventLoop loop = new NettyEventLoop("paced", Duration.ofMillis(1));
  private final CompletableFuture<Integer> result = new CompletableFuture<>();
  private int taskCount;

  @BeforeEach
  void setWakeUpInterval() {
    loop.execute(() -> loop.suggestWakeUpInterval(Long.MAX_VALUE));
  }

  @AfterEach
  void closeLoop() {
    result.complete(0);
    loop.close();
  }

  @Test
  void dueTimerOvertakesABacklogOfTasks() throws Exception {
    loop.execute(
        () -> {
          for (int index = 0; index < 500; index++) {
            loop.execute(
                () -> {
                  taskCount++;
                  LockSupport.parkNanos(result.isDone() ? 0 : 1_000_000);
                });
          }
          loop.schedule(0, () -> result.complete(taskCount));
        });
    assertThat(result.get(20, SECONDS)).as("tasks before the timer").isLessThan(100);
  }

  @Test
  void timerThatRepeatsAtOnceStarvesNoTask() throws Exception {
    loop.execute(this::repeatTimer);
    assertThat(result.get(20, SECONDS)).as("timer runs before the task").isLessThan(100);
  }

  @Test
  void runsTasksInOrderThatArriveWhileItSleeps() throws Exception {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < 3_000; index++) {
      int submitted = index;
      loop.execute(
          () -> {
            indexes.add(submitted);
            // Some tasks outlast the quantum.
            LockSupport.parkNanos(submitted % 500 == 0 ? 10_000_000 : 0);
          });
      LockSupport.parkNanos(10_000);
    }
    loop.schedule(0, () -> loop.execute(() -> result.complete(0)));
    result.get(20, SECONDS);
    assertThat(indexes).hasSize(3_000).isSorted();
  }

  private void repeatTimer() {
    if (++taskCount == 2) {
      loop.execute(() -> result.complete(taskCount));
    }
    if (taskCount < 1_000) {
      loop.schedule(0, this::repeatTimer);
    }
  }
}

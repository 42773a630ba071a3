package dev.leasehold.store.group;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.transport.netty.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class InboxTest {
  private final List<Throwable> errors = new ArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("sequencer", errors::add);
  private final Inbox inbox = new Inbox(loop);
  private final List<Integer> indexes = new ArrayList<>();
  private final CompletableFuture<Integer> result = new CompletableFuture<>();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  /** Each task is added while the loop finishes the previous group, and no later one wakes it. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void runsATaskThatIsAddedWhileAGroupEnds() {
    AtomicInteger runCount = new AtomicInteger();
    for (int count = 1; count <= 5_000; count++) {
      inbox.addTask(
          () -> {
            if (runCount.incrementAndGet() % 100 == 0) {
              LockSupport.parkNanos(1_000_000);
            }
          },
          null);
      for (int spinCount = 0;
          runCount.get() < count && !Thread.currentThread().isInterrupted();
          spinCount++) {
        LockSupport.parkNanos(spinCount < 10_000 ? 0 : 1_000);
      }
    }
    assertThat(runCount).hasValue(5_000);
  }

  @Test
  void keepsTheOrderAroundTasksThatThrow() throws Exception {
    loop.execute(
        () -> {
          IntStream.range(0, 700)
              .forEach(
                  index ->
                      inbox.addTask(
                          () -> {
                            indexes.add(index);
                            if (index % 7 == 0) {
                              throw new IllegalStateException("task " + index + " failed");
                            }
                          },
                          null));
          inbox.addTask(() -> result.complete(errors.size()), null);
        });
    assertThat(result.get(20, SECONDS)).isEqualTo(100);
    assertThat(indexes).hasSize(700).isSorted();
  }

  @Test
  void backlogLetsOtherTasksOfTheLoopRun() throws Exception {
    loop.execute(
        () -> {
          IntStream.range(0, 10_000)
              .forEach(index -> inbox.addTask(() -> indexes.add(index), null));
          loop.execute(() -> result.complete(indexes.size()));
        });
    assertThat(result.get(20, SECONDS)).isLessThan(10_000);
  }
}

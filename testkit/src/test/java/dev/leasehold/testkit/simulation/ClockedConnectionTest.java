package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.FrameSource;
import dev.leasehold.transport.clocked.ClockedAcceptor;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.transport.clocked.FrameClock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The rules of a clocked connection, in virtual time. No test depends on a tuned constant. */
class ClockedConnectionTest {
  private static final int SHARD_ID = 1;
  private static final int OTHER_SHARD_ID = 2;
  private static final byte[] MESSAGE = {SHARD_ID};

  private final Scheduler scheduler = new Scheduler();
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, new SplittableRandom(1), 200_000);
  private final SimulatedProcess store = new SimulatedProcess("store", scheduler, -7L << 40);
  private final SimulatedProcess sequencer = new SimulatedProcess("sequencer", scheduler, 0);
  private final ClockedNetwork worker = new ClockedNetwork(network);
  private final FrameClock clock = new FrameClock(store::getNanoTime);
  private final List<Endpoint> accepted = new ArrayList<>();
  private final Ends first;

  private boolean isLeading = true;

  private record Ends(SimulatedThread loop, Endpoint client, Endpoint server) {}

  private static final class Endpoint implements Connection.Listener, FrameSource {
    Connection connection;
    int receivedCount;
    int otherShardCount;
    int unsentCount;
    int closeCount;
    boolean isBusy;
    int shardId = SHARD_ID;

    @Override
    public void onOpened(Connection opened) {
      connection = opened;
    }

    @Override
    public void onFrame(byte[] frame) {
      if (frame[0] == OTHER_SHARD_ID) {
        otherShardCount++;
      } else {
        receivedCount++;
      }
    }

    @Override
    public void onClosed() {
      closeCount++;
    }

    @Override
    public void writeMessages() {
      for (; unsentCount > 0; unsentCount--) {
        connection.send(new byte[] {(byte) shardId});
      }
    }

    @Override
    public int getShardId() {
      return shardId;
    }

    @Override
    public boolean isBusy() {
      return isBusy;
    }

    void queueMessage() {
      unsentCount++;
      connection.requestFrame(this);
    }
  }

  ClockedConnectionTest() {
    clock.addSequencer(SHARD_ID, sequencer, () -> isLeading);
    clock.addSequencer(OTHER_SHARD_ID, store, () -> true);
    network.listen("store", store, () -> new ClockedAcceptor(store, clock, acceptConnection()));
    first = openConnection();
  }

  @Test
  void returnsPermitsToAWorkerThatGetsNoMessages() {
    repeatAction(1_000, 1_000, () -> first.client.connection.send(MESSAGE));
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages without replies").isEqualTo(1_000);
  }

  @Test
  void requestDuringAFrameGetsTheNextFrame() {
    first.server.connection.requestFrame(first.server::queueMessage);
    runOneSecond();
    assertThat(first.client.receivedCount).as("messages of the second request").isOne();
  }

  @Test
  void sendsNoFrameWhileIdle() {
    repeatAction(100, 1_000, first.client::queueMessage);
    runOneSecond();
    long frameCount = clock.getSentCount() + clock.getReceivedCount();
    runOneSecond();
    assertThat(clock.getSentCount() + clock.getReceivedCount())
        .as("frames while idle")
        .isEqualTo(frameCount);
  }

  @Test
  void withholdsPermitsUntilAStalledSequencerResumes() {
    sequencer.pause();
    repeatAction(2_000, 1_000, first.client::queueMessage);
    int receivedCount = first.server.receivedCount;
    repeatAction(100, 1_000, first.client::queueMessage);
    repeatAction(100, 1_000, first.server::queueMessage);
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages during the stall").isEqualTo(receivedCount);
    assertThat(first.client.receivedCount).isEqualTo(100);
    assertThat(first.client.connection.isPeerCongested(SHARD_ID))
        .as("congestion in the stall")
        .isTrue();

    sequencer.resume();
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages after the stall").isEqualTo(2_100);
    repeatAction(1_000, 1_000, first.server::queueMessage);
    assertThat(first.client.connection.isPeerCongested(SHARD_ID)).isFalse();
  }

  @Test
  void withholdsPermitsFromMessagesWithoutASource() {
    Runnable sendMessage = () -> first.client.connection.send(MESSAGE);
    sequencer.pause();
    repeatAction(1_000, 1_000, sendMessage);
    int receivedCount = first.server.receivedCount;
    repeatAction(1_000, 1_000, sendMessage);
    assertThat(first.server.receivedCount).as("messages during the stall").isEqualTo(receivedCount);

    sequencer.resume();
    repeatAction(1_000, 1_000, sendMessage);
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages after the stall").isEqualTo(3_000);
  }

  @Test
  void stalledSequencerDelaysNoOtherShardOfTheConnection() {
    Endpoint otherSource = new Endpoint();
    otherSource.connection = first.client.connection;
    otherSource.shardId = OTHER_SHARD_ID;
    Runnable sendToBoth =
        () -> {
          first.client.queueMessage();
          otherSource.queueMessage();
        };
    sequencer.pause();
    repeatAction(500, 1_000, sendToBoth);
    int stalledCount = first.server.receivedCount;
    repeatAction(2_500, 1_000, sendToBoth);
    runOneSecond();
    assertThat(first.server.otherShardCount).as("messages to the other shard").isEqualTo(3_000);
    assertThat(first.client.connection.isPeerCongested(OTHER_SHARD_ID)).isFalse();
    assertThat(first.server.receivedCount)
        .as("messages to the stalled shard")
        .isEqualTo(stalledCount);

    sequencer.resume();
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages that were held").isEqualTo(3_000);
  }

  @Test
  void stalledSequencerDoesNotLengthenThePeriodOfAnotherShard() {
    List<Ends> connections = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      connections.add(openConnection());
    }
    Runnable exchangeMessages =
        () -> {
          for (Ends ends : connections) {
            ends.client.connection.send(MESSAGE);
            ends.client.connection.send(new byte[] {OTHER_SHARD_ID});
            ends.server.queueMessage();
          }
        };
    sequencer.pause();
    repeatAction(3_000, 1_000, exchangeMessages);
    long frameCount = clock.getSentCount();
    repeatAction(1_000, 1_000, exchangeMessages);
    assertThat(clock.getSentCount() - frameCount).as("frames in a second").isGreaterThan(10_000);
  }

  @Test
  void stalledFollowerWithholdsNoPermit() {
    isLeading = false;
    sequencer.pause();
    repeatAction(2_000, 1_000, first.client::queueMessage);
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages to other shards").isEqualTo(2_000);
  }

  @Test
  void periodStaysZeroWhileNoFrameWaits() {
    repeatAction(40_000, 25, this::exchangeMessages);
    assertThat(clock.getPeriodNanos()).as("period without contention").isLessThan(200_000);
  }

  @Test
  void periodGrowsUnderContentionAndReturnsToZero() {
    exchangeUnderContention(40_000);
    long frameCount = clock.getSentCount();
    exchangeUnderContention(10_000);
    assertThat(clock.getSentCount() - frameCount).as("frames under load").isLessThan(2_500);

    repeatAction(20, 1_000_000, first.server::queueMessage);
    assertThat(first.client.receivedCount).isEqualTo(50_020);
    assertThat(clock.getPeriodNanos()).isZero();
  }

  @Test
  void longTasksOfAClientAreNoCongestion() {
    repeatAction(10, 1_000, this::exchangeMessages);
    for (int index = 0; index < 50; index++) {
      first.loop.execute(() -> first.loop.stallTask(100 * Scheduler.MILLISECOND));
      repeatAction(1, 1_000, first.server::queueMessage);
      repeatAction(1, 100_000, () -> first.loop.execute(first.client::queueMessage));
      assertThat(first.client.connection.isPeerCongested(SHARD_ID))
          .as("congestion after a long task")
          .isFalse();
    }
  }

  @Test
  void sendsTheOutputOfASourceThatStaysBusy() {
    exchangeUnderContention(40_000);
    runOneSecond();
    int receivedCount = first.server.receivedCount;
    first.client.isBusy = true;
    first.client.queueMessage();
    runOneSecond();
    assertThat(first.server.receivedCount - receivedCount)
        .as("messages of the busy source")
        .isOne();
  }

  @Test
  void failedSourceOfAWorkerClosesItsConnection() {
    assertFailedSourceCloses(first.client);
  }

  @Test
  void failedSourceOfAStoreClosesItsConnection() {
    assertFailedSourceCloses(first.server);
  }

  private void exchangeMessages() {
    first.client.queueMessage();
    first.server.queueMessage();
  }

  /** The store's thread has no processor for 1 ms in each 3. */
  private void exchangeUnderContention(int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      if (index % 120 == 0) {
        store.pause();
      } else if (index % 120 == 40) {
        store.resume();
      }
      repeatAction(1, 25, this::exchangeMessages);
    }
    store.resume();
  }

  private void assertFailedSourceCloses(Endpoint endpoint) {
    endpoint.connection.requestFrame(
        () -> {
          throw new IllegalStateException("source failed");
        });
    assertThatThrownBy(this::runOneSecond).hasMessageContaining("source failed");
    runOneSecond();
    assertThat(List.of(first.client.closeCount, first.server.closeCount))
        .as("closed ends")
        .containsOnly(1);
  }

  private Endpoint acceptConnection() {
    accepted.add(new Endpoint());
    return accepted.getLast();
  }

  private Ends openConnection() {
    SimulatedThread loop = new SimulatedThread(new SimulatedProcess("worker", scheduler, 0));
    Endpoint client = new Endpoint();
    worker.connect("store", loop, client);
    runOneSecond();
    return new Ends(loop, client, accepted.getLast());
  }

  private void repeatAction(int count, long intervalMicros, Runnable action) {
    for (int index = 0; index < count; index++) {
      action.run();
      scheduler.runFor(1_000 * intervalMicros);
    }
  }

  private void runOneSecond() {
    scheduler.runFor(Scheduler.SECOND);
  }
}

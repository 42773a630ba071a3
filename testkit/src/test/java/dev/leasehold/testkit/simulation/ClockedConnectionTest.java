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
  private final ClockedNetwork worker =
      new ClockedNetwork(network, new SimulatedProcess("worker", scheduler, 0));
  private final FrameClock clock = new FrameClock(store::getNanoTime);
  private final List<Endpoint> accepted = new ArrayList<>();
  private final Stream first;
  private final Stream second;
  private boolean isLeading = true;

  private record Stream(SimulatedProcess loop, Endpoint client, Endpoint server) {}

  private static final class Endpoint implements Connection.Listener, FrameSource {
    Connection connection;
    int receivedCount;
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
      receivedCount++;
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
    network.listen("store", store, () -> new ClockedAcceptor(store, clock, this::acceptStream));
    first = openStream();
    second = openStream();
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
    second.client.shardId = OTHER_SHARD_ID;
    Runnable sendToBoth =
        () -> {
          first.client.queueMessage();
          second.client.queueMessage();
        };
    sequencer.pause();
    repeatAction(500, 1_000, sendToBoth);
    int stalledCount = first.server.receivedCount;
    repeatAction(2_500, 1_000, sendToBoth);
    runOneSecond();
    assertThat(second.server.receivedCount).as("messages to the other shard").isEqualTo(3_000);
    assertThat(second.client.connection.isPeerCongested(OTHER_SHARD_ID)).isFalse();
    assertThat(first.server.receivedCount)
        .as("messages to the stalled shard")
        .isEqualTo(stalledCount);

    sequencer.resume();
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages that were held").isEqualTo(3_000);
  }

  @Test
  void stalledSequencerDoesNotLengthenThePeriodOfAnotherShard() {
    List<Stream> streams = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      streams.add(
          openStream(
              new ClockedNetwork(network, new SimulatedProcess("worker-" + index, scheduler, 0))));
    }
    Runnable exchangeMessages =
        () -> {
          for (Stream stream : streams) {
            stream.client.connection.send(MESSAGE);
            stream.client.connection.send(new byte[] {OTHER_SHARD_ID});
            stream.server.queueMessage();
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
  void periodGrowsUnderLoadAndReturnsToZero() {
    repeatAction(40_000, 25, first.server::queueMessage);
    long frameCount = clock.getSentCount();
    repeatAction(10_000, 25, first.server::queueMessage);
    assertThat(clock.getSentCount() - frameCount).as("frames under load").isLessThan(2_500);

    repeatAction(20, 1_000_000, first.server::queueMessage);
    assertThat(first.client.receivedCount).isEqualTo(50_020);
    assertThat(clock.getPeriodNanos()).isZero();
  }

  @Test
  void stalledStreamDelaysNoOtherStream() {
    repeatAction(40_000, 25, second.server::queueMessage);
    runOneSecond();
    first.loop.pause();
    first.client.queueMessage();
    second.client.queueMessage();
    runOneSecond();
    assertThat(second.server.receivedCount).as("messages of the other stream").isOne();

    first.loop.resume();
    runOneSecond();
    assertThat(first.server.receivedCount).isOne();
  }

  @Test
  void sendsTheOutputOfASourceThatStaysBusy() {
    repeatAction(40_000, 25, second.server::queueMessage);
    runOneSecond();
    first.client.isBusy = true;
    first.client.queueMessage();
    runOneSecond();
    assertThat(first.server.receivedCount).as("messages of the busy source").isOne();
  }

  @Test
  void closingAStreamLeavesTheOthersOpen() {
    first.client.connection.close();
    first.server.queueMessage();
    second.server.queueMessage();
    runOneSecond();
    assertThat(List.of(first.client.closeCount, first.server.closeCount))
        .as("closed ends")
        .containsOnly(1);
    assertThat(first.client.receivedCount).isZero();
    assertThat(second.client.receivedCount).isOne();

    second.client.connection.close();
    Stream third = openStream();
    third.client.queueMessage();
    runOneSecond();
    assertThat(second.server.closeCount).isOne();
    assertThat(third.server.receivedCount).isOne();
  }

  @Test
  void failedSourceOfAWorkerClosesItsStream() {
    assertFailedSourceCloses(first.client);
  }

  @Test
  void failedSourceOfAStoreClosesItsStream() {
    assertFailedSourceCloses(first.server);
  }

  @Test
  void boundsTheInputOfAStalledStream() {
    byte[] message = new byte[1 << 20];
    first.loop.pause();
    repeatAction(1_000, 10_000, () -> accepted.forEach(server -> server.connection.send(message)));
    runOneSecond();
    assertThat(first.server.closeCount).as("closes of the stalled stream").isOne();
    assertThat(second.client.receivedCount).isEqualTo(1_000);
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

  private Endpoint acceptStream() {
    accepted.add(new Endpoint());
    return accepted.getLast();
  }

  private Stream openStream() {
    return openStream(worker);
  }

  private Stream openStream(ClockedNetwork workerNetwork) {
    SimulatedProcess loop = new SimulatedProcess("stream", scheduler, 0);
    Endpoint client = new Endpoint();
    workerNetwork.connect("store", loop, client);
    runOneSecond();
    return new Stream(loop, client, accepted.getLast());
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

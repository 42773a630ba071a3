package dev.leasehold.benchmark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SyntheticRegistrationTest {
  private static final Load LOAD = new Load(8, 4, 100, true);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SyntheticWorld world = new SyntheticWorld(1000, 0.9, random);
  private final FleetStatistics statistics = new FleetStatistics();
  private final List<TurnRecord> records = new ArrayList<>();
  private final List<Delivery> undelivered = new ArrayList<>();
  private final SyntheticRegistration registration =
      new SyntheticRegistration(
          this::receiveMessage, new TurnGenerator(world, statistics, random), statistics);
  private long lastBatchNumber;

  @BeforeEach
  void startLoad() {
    world.getObjectIds().forEach(this::grantObject);
    registration.setLoad(LOAD);
  }

  @Test
  void stopsAtTheWindowOfUncommittedBatches() {
    registration.onMessage(new WorkerMessage.Deliveries(0, List.copyOf(undelivered)));
    assertThat(records).hasSize(4 * 8);

    registration.onMessage(new WorkerMessage.Deliveries(1, List.of()));
    assertThat(records).hasSize(5 * 8);
    assertThat(statistics.committedRecordCount.sum()).isEqualTo(8);
  }

  @Test
  void generatesTheRecordMixAndSizeOfTheWorld() {
    runRounds(1000);
    drainMessages();

    double tickCount =
        (double)
            records.stream().filter(record -> record.input() instanceof TurnInput.Tick).count();
    assertThat(tickCount / records.size()).isCloseTo(0.25, within(0.001));
    assertThat(statistics.committedBytes.sum() / records.size()).isBetween(135L, 165L);
    assertThat(statistics.committedRecordCount.sum()).isEqualTo(records.size());
    assertThat(statistics.countOpenCalls()).isZero();
    assertThat(statistics.violations.getExamples()).isEmpty();
  }

  @Test
  void detectsADuplicatedMessage() {
    undelivered.add(undelivered.getFirst());
    drainMessages();
    assertThat(statistics.violations.getExamples())
        .singleElement()
        .asString()
        .contains("second response");
  }

  @Test
  void keepsTheCallOfALostMessageOpen() {
    undelivered.removeFirst();
    drainMessages();
    assertThat(statistics.countOpenCalls()).isOne();
  }

  @Test
  void failsWhenARejectedRecordRevokesItsLease() {
    var revoked = new WorkerMessage.Revoked(new WorkerMessage.Lease("syn/1", 1));
    assertThatThrownBy(() -> registration.onMessage(revoked)).hasMessageContaining("syn/1");
  }

  @Test
  void refusesAnObjectOfAnotherWorld() {
    assertThatThrownBy(() -> grantObject("player/1")).hasMessageContaining("player/1");
  }

  private void grantObject(String objectId) {
    var header = new ObjectHeader(objectId, 1, 1, 0, 0, SyntheticWorld.STATUS_FLAGS, 0, 0, 0, null);
    registration.onMessage(
        new WorkerMessage.Grant(List.of(new WorkerMessage.GrantedObject(header, 0, 0))));
  }

  private void drainMessages() {
    registration.setLoad(new Load(8, 4, 0, true));
    runRounds(50);
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      List<Delivery> deliveries = List.copyOf(undelivered);
      undelivered.clear();
      registration.onMessage(new WorkerMessage.Deliveries(lastBatchNumber, deliveries));
      registration.flushIfIdle();
    }
  }

  private void receiveMessage(Message message) {
    if (message instanceof WorkerMessage.Batch batch) {
      lastBatchNumber = batch.batchNumber();
      var reader = new ByteReader(batch.records());
      while (reader.hasRemaining()) {
        routeMessages(TurnRecord.CODEC.read(reader));
      }
    }
  }

  private void routeMessages(TurnRecord record) {
    records.add(record);
    for (TurnRecord.OutgoingMessage message : record.messages()) {
      var content = new ByteWriter();
      content.writeString(record.objectId());
      content.writeRaw(message.payload(), 0, message.payload().length);
      var id = new TurnInput.MessageId(0, lastBatchNumber, undelivered.size());
      undelivered.add(
          new Delivery.ObjectMessage(message.targets().getFirst(), 1, id, content.toByteArray()));
    }
  }
}

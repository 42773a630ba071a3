package dev.leasehold.object.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.FieldValues;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ObjectFlags;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An activation may end after any record, also within a snapshot, so every prefix must load. */
class ObjectLogTest {
  private static final String OBJECT_ID = "chest/1";
  private static final int INTERVAL_MILLIS = 2_000;

  /** Enough for a snapshot of two records. */
  private static final int ITEM_COUNT = 2_100;

  private final List<byte[]> storedLog = new ArrayList<>();
  private ObjectLog log = ObjectLog.createEmpty(OBJECT_ID);
  private int snapshotStartIndex;

  @BeforeEach
  void fillInventory() {
    for (int index = 0; index < ITEM_COUNT; index++) {
      log.getExchanges().getLedger().addItem("item/" + index, 0);
    }
    writeRecord(false);
  }

  @Test
  void doesNotRestoreTimerThatFiredInFirstRecordOfUnfinishedSnapshot() {
    log.getSchedule().setTimer(new ObjectTimer("payout", 1, "pay", new byte[0]));
    do {
      writeRecord(true);
    } while (log.hasSnapshotChunk());

    log.getSchedule().removeTimer("payout");
    log.requestSnapshot();
    assertThat(writeRecord(false)).isEqualTo(ObjectFlags.BEGIN_SNAPSHOT);

    assertThat(ObjectLog.load(OBJECT_ID, storedLog).getSchedule().listTimers()).isEmpty();
  }

  @Test
  void keepsTicksStartedInFirstRecordOfUnfinishedSnapshot() {
    log.getSchedule().setStopped(true);
    do {
      writeRecord(true);
    } while (log.hasSnapshotChunk());

    log.getSchedule().setStopped(false);
    log.requestSnapshot();
    assertThat(writeRecord(false)).isEqualTo(ObjectFlags.BEGIN_SNAPSHOT);

    assertThat(ObjectLog.load(OBJECT_ID, storedLog).getSchedule().isStopped()).isFalse();
  }

  @Test
  void loadsSameContentAfterEveryRecord() {
    SplittableRandom random = new SplittableRandom(1);
    int unfinishedSnapshotCount = 0;
    for (int recordIndex = 1; recordIndex <= 200; recordIndex++) {
      applyRandomChange(random, (long) recordIndex * INTERVAL_MILLIS);
      applyRandomChange(random, (long) recordIndex * INTERVAL_MILLIS);
      log.advanceVersion();
      if (random.nextBoolean()) {
        log.requestSnapshot();
      }
      if (writeRecord(random.nextBoolean()) == ObjectFlags.BEGIN_SNAPSHOT) {
        unfinishedSnapshotCount++;
      }
      ObjectLog loaded = ObjectLog.load(OBJECT_ID, storedLog);
      assertThat(describeContent(loaded))
          .as("record %d", recordIndex)
          .isEqualTo(describeContent(log));
      if (random.nextInt(4) == 0) {
        log = loaded;
      }
    }
    assertThat(unfinishedSnapshotCount).isGreaterThan(20);
  }

  private void applyRandomChange(SplittableRandom random, long nowMillis) {
    Schedule schedule = log.getSchedule();
    AssetLedger ledger = log.getExchanges().getLedger();
    String name = "item/" + random.nextInt(2);
    switch (random.nextInt(7)) {
      case 0 -> schedule.setTimer(new ObjectTimer(name, nowMillis, "run", new byte[0]));
      case 1 -> schedule.removeTimer(name);
      case 2 -> schedule.setProbeCount(random.nextInt(2));
      case 3 -> schedule.setStopped(random.nextBoolean());
      case 4 -> {
        schedule.planNextTick(OBJECT_ID, INTERVAL_MILLIS, nowMillis);
        schedule.completeTick(nowMillis);
      }
      case 5 -> ledger.adjustBalance("gold", random.nextBoolean() ? 5 : -ledger.getBalance("gold"));
      default -> {
        if (ledger.holdsItem(name)) {
          ledger.removeItem(name);
        } else {
          ledger.addItem(name, 0);
        }
      }
    }
  }

  private static List<Object> describeContent(ObjectLog log) {
    Schedule schedule = log.getSchedule();
    AssetLedger ledger = log.getExchanges().getLedger();
    return List.of(
        log.getVersion(),
        log.getContentVersion(),
        log.getLogBytes(),
        FieldValues.copyValue(schedule),
        FieldValues.copyValue(log.getExchanges()),
        schedule.listTimers().stream()
            .map(timer -> timer.name() + "@" + timer.dueTimeMillis())
            .toList(),
        schedule.getProbeCount(),
        schedule.isStopped(),
        schedule.getNextTickMillis(),
        schedule.getElapsedMillis(),
        ledger.getItemCount(),
        ledger.getBalances());
  }

  /** Stores one record as a shard does, and returns its snapshot flags. */
  private int writeRecord(boolean continuesSnapshot) {
    ByteWriter data = new ByteWriter();
    int flags = log.writeRecordData(data, new ByteWriter(), continuesSnapshot);
    if ((flags & ObjectFlags.BEGIN_SNAPSHOT) != 0) {
      snapshotStartIndex = storedLog.size();
    }
    storedLog.add(data.toByteArray());
    if ((flags & ObjectFlags.END_SNAPSHOT) != 0) {
      storedLog.subList(0, snapshotStartIndex).clear();
    }
    return flags;
  }
}

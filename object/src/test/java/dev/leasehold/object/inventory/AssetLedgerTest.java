package dev.leasehold.object.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AssetLedgerTest {
  private final AssetLedger ledger = new AssetLedger();

  @Test
  void listsOldestFirstByTypeAndCursorWithoutReservedItems() {
    List.of("sword/9", "potion/5", "sword/1", "sword/4").forEach(item -> ledger.addItem(item, 0));
    ledger.setReserved("sword/1", true);

    assertThat(ledger.getItemCount()).isEqualTo(3);
    assertThat(ledger.listItems(null, 0, 2)).containsExactly("sword/9", "potion/5");
    assertThat(ledger.listItems("sword", 2, 9)).containsExactly("sword/4");
    assertThat(ledger.listItems("ring", 0, 9)).isEmpty();

    ledger.setReserved("sword/1", false);
    ledger.removeItem("sword/9");
    assertThat(ledger.listItems("sword", 1, 9)).containsExactly("sword/1", "sword/4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterADepartedItemOnAnotherWorker(boolean loadsSnapshot) {
    List.of("ring/1", "ring/2", "ring/3", "ring/4").forEach(item -> ledger.addItem(item, 0));
    ledger.removeItem("ring/2");
    ledger.removeItem("ring/4");
    AssetLedger loaded = loadsSnapshot ? loadSnapshot() : loadChanges();
    loaded.addItem("ring/5", 0);

    assertThat(loaded.listItems(null, 2, 9)).containsExactly("ring/3", "ring/5");
    assertThat(loaded.listItems(null, 4, 9)).containsExactly("ring/5");
  }

  @Test
  void sequencesKeepRisingAfterASnapshotOfAnEmptyInventory() {
    ledger.addItem("ring/1", 0);
    long sequence = ledger.getItemSequence("ring/1");
    ledger.removeItem("ring/1");
    AssetLedger loaded = loadSnapshot();
    loaded.addItem("ring/2", 0);

    assertThat(loaded.getItemSequence("ring/2")).isGreaterThan(sequence);
  }

  @Test
  void largeInventoryHasSmallDeltasAndSnapshotChunks() {
    for (int index = 0; index < 200_000; index++) {
      ledger.addItem("sword/" + index, 0);
    }
    writeChanges();
    ledger.removeItem("sword/0");
    assertThat(writeChanges()).hasSizeLessThan(16);

    AssetLedger loaded = new AssetLedger();
    ledger.beginSnapshot();
    boolean isComplete = false;
    for (int turn = 1; !isComplete; turn++) {
      ledger.removeItem("sword/" + turn);
      ledger.removeItem("sword/" + (200_000 - turn));
      ledger.addItem("ring/" + turn, 0);
      isComplete = ledger.continueSnapshot(65_536);
      byte[] section = writeChanges();
      assertThat(section).hasSizeLessThan(65_536);
      loaded.loadChanges(new ByteReader(section));
    }
    assertThat(loaded.listItems(null, 0, Integer.MAX_VALUE))
        .isEqualTo(ledger.listItems(null, 0, Integer.MAX_VALUE));
  }

  @Test
  void mintLeavesRoomForAgreedTransfers() {
    ledger.adjustReservedBalance("gold", 0, 5);

    assertThat(ledger.getBalanceCapacity("gold")).isEqualTo(AssetLedger.MAX_BALANCE - 5);
    assertThatThrownBy(() -> ledger.adjustBalance("gold", AssetLedger.MAX_BALANCE - 4))
        .isInstanceOf(IllegalStateException.class);
    ledger.adjustBalance("gold", AssetLedger.MAX_BALANCE - 5);
    assertThat(ledger.getBalanceCapacity("gold")).isZero();
  }

  private AssetLedger loadSnapshot() {
    writeChanges();
    ledger.beginSnapshot();
    assertThat(ledger.continueSnapshot(65_536)).isTrue();
    return loadChanges();
  }

  private AssetLedger loadChanges() {
    AssetLedger loaded = new AssetLedger();
    loaded.loadChanges(new ByteReader(writeChanges()));
    return loaded;
  }

  private byte[] writeChanges() {
    ByteWriter output = new ByteWriter();
    ledger.writeChanges(output);
    return output.toByteArray();
  }
}

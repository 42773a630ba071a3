package dev.leasehold.object.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.PageRequest;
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
    assertThat(ledger.listItems(null, null, 2)).containsExactly("sword/9", "potion/5");
    assertThat(ledger.listItems("sword", "potion/5", 9)).containsExactly("sword/4");
    assertThat(ledger.listItems("ring", null, 9)).isEmpty();

    ledger.setReserved("sword/1", false);
    ledger.removeItem("sword/9");
    assertThat(ledger.listItems("sword", "sword/9", 9)).containsExactly("sword/1", "sword/4");
  }

  @Test
  void continuesAfterAPageWhoseLastItemHasLeft() {
    List.of("ring/1", "ring/2", "ring/3").forEach(item -> ledger.addItem(item, 0));
    String lastItem = ledger.listItems(null, null, 2).getLast();
    ledger.removeItem(lastItem);

    assertThat(ledger.listItems(null, lastItem, 2)).containsExactly("ring/3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterADepartedItemOnAnotherWorker(boolean loadsSnapshot) {
    List.of("ring/1", "ring/2", "ring/3", "ring/4").forEach(item -> ledger.addItem(item, 0));
    ledger.removeItem("ring/2");
    ledger.removeItem("ring/4");
    AssetLedger loaded = loadsSnapshot ? loadSnapshot() : loadChanges();
    loaded.addItem("ring/5", 0);

    assertThat(loaded.listItems(null, "ring/2", 9)).containsExactly("ring/3", "ring/5");
    assertThat(loaded.listItems(null, "ring/4", 9)).containsExactly("ring/5");
  }

  @Test
  void forgottenCursorFailsOnlyIfThePageDependsOnIt() {
    ledger.addItem("ring/old", 0);
    for (int index = 0; index < 300; index++) {
      ledger.addItem("coin/" + index, 0);
      ledger.removeItem("coin/" + index);
    }
    ledger.addItem("coin/new", 0);
    AssetLedger loaded = loadSnapshot();

    assertThat(loaded.listItems("coin", "coin/0", 9)).containsExactly("coin/new");
    assertThatThrownBy(() -> loaded.listItems(null, "coin/0", 9))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("after (coin/0)");
  }

  @Test
  void eachCallerContinuesWhereItListedAReturnedItem() {
    List.of("ring/1", "ring/2", "ring/3", "ring/4").forEach(item -> ledger.addItem(item, 0));
    assertThat(listPage(ledger, "early", null, 2)).containsExactly("ring/1", "ring/2");
    ledger.removeItem("ring/2");
    ledger.addItem("ring/2", 2);
    ledger.addItem("ring/5", 0);
    assertThat(listPage(ledger, "late", null, 4)).endsWith("ring/2");

    assertThat(listPage(ledger, "early", "ring/2", 3))
        .containsExactly("ring/3", "ring/4", "ring/2");
    assertThat(listPage(ledger, "early", "ring/2", 3)).containsExactly("ring/5");
    assertThat(listPage(ledger, "late", "ring/2", 4)).containsExactly("ring/5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnedCursorFailsOnAnotherWorkerUntilItIsListedAgain(boolean loadsSnapshot) {
    List.of("ring/1", "ring/2", "ring/3").forEach(item -> ledger.addItem(item, 0));
    for (String item : List.of("ring/1", "ring/2")) {
      ledger.removeItem(item);
      ledger.addItem(item, 2);
    }
    ledger.removeItem("ring/2");
    AssetLedger loaded = loadsSnapshot ? loadSnapshot() : loadChanges();

    for (String item : List.of("ring/1", "ring/2")) {
      assertThatThrownBy(() -> listPage(loaded, "player", item, 9))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("ambiguous");
    }
    assertThat(listPage(loaded, "player", null, 9)).containsExactly("ring/3", "ring/1");
    assertThat(listPage(loaded, "player", "ring/1", 9)).isEmpty();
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
    assertThat(loaded.listItems(null, null, Integer.MAX_VALUE))
        .isEqualTo(ledger.listItems(null, null, Integer.MAX_VALUE));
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

  private static List<String> listPage(AssetLedger holder, String caller, String after, int limit) {
    return holder.listPage(new PageRequest(null, after, null, limit, caller, "list"));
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

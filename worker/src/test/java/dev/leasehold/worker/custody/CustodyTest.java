package dev.leasehold.worker.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.PageRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CustodyTest {
  private final Custody custody = new Custody();

  @Test
  void listsOldestFirstByTypeAndCursorWithoutReservedItems() {
    List.of("sword/9", "potion/5", "sword/1", "sword/4").forEach(item -> custody.addItem(item, 0));
    custody.setReserved("sword/1", true);

    assertThat(custody.getItemCount()).isEqualTo(3);
    assertThat(custody.listItems(null, null, 2)).containsExactly("sword/9", "potion/5");
    assertThat(custody.listItems("sword", "potion/5", 9)).containsExactly("sword/4");
    assertThat(custody.listItems("ring", null, 9)).isEmpty();

    custody.setReserved("sword/1", false);
    custody.removeItem("sword/9");
    assertThat(custody.listItems("sword", "sword/9", 9)).containsExactly("sword/1", "sword/4");
  }

  @Test
  void continuesAfterAPageWhoseLastItemHasLeft() {
    List.of("ring/1", "ring/2", "ring/3").forEach(item -> custody.addItem(item, 0));
    String lastItem = custody.listItems(null, null, 2).getLast();
    custody.removeItem(lastItem);

    assertThat(custody.listItems(null, lastItem, 2)).containsExactly("ring/3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterADepartedItemOnAnotherWorker(boolean loadsSnapshot) {
    List.of("ring/1", "ring/2", "ring/3", "ring/4").forEach(item -> custody.addItem(item, 0));
    custody.removeItem("ring/2");
    custody.removeItem("ring/4");
    Custody loaded = loadsSnapshot ? loadSnapshot() : loadChanges();
    loaded.addItem("ring/5", 0);

    assertThat(loaded.listItems(null, "ring/2", 9)).containsExactly("ring/3", "ring/5");
    assertThat(loaded.listItems(null, "ring/4", 9)).containsExactly("ring/5");
  }

  @Test
  void forgottenCursorFailsOnlyIfThePageDependsOnIt() {
    custody.addItem("ring/old", 0);
    for (int index = 0; index < 300; index++) {
      custody.addItem("coin/" + index, 0);
      custody.removeItem("coin/" + index);
    }
    custody.addItem("coin/new", 0);
    Custody loaded = loadSnapshot();

    assertThat(loaded.listItems("coin", "coin/0", 9)).containsExactly("coin/new");
    assertThatThrownBy(() -> loaded.listItems(null, "coin/0", 9))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("after (coin/0)");
  }

  @Test
  void eachCallerContinuesWhereItListedAReturnedItem() {
    List.of("ring/1", "ring/2", "ring/3", "ring/4").forEach(item -> custody.addItem(item, 0));
    assertThat(listPage(custody, "early", null, 2)).containsExactly("ring/1", "ring/2");
    custody.removeItem("ring/2");
    custody.addItem("ring/2", 2);
    custody.addItem("ring/5", 0);
    assertThat(listPage(custody, "late", null, 4)).endsWith("ring/2");

    assertThat(listPage(custody, "early", "ring/2", 3))
        .containsExactly("ring/3", "ring/4", "ring/2");
    assertThat(listPage(custody, "early", "ring/2", 3)).containsExactly("ring/5");
    assertThat(listPage(custody, "late", "ring/2", 4)).containsExactly("ring/5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnedCursorFailsOnAnotherWorkerUntilItIsListedAgain(boolean loadsSnapshot) {
    List.of("ring/1", "ring/2", "ring/3").forEach(item -> custody.addItem(item, 0));
    for (String item : List.of("ring/1", "ring/2")) {
      custody.removeItem(item);
      custody.addItem(item, 2);
    }
    custody.removeItem("ring/2");
    Custody loaded = loadsSnapshot ? loadSnapshot() : loadChanges();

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
    custody.addItem("ring/1", 0);
    long sequence = custody.getItemSequence("ring/1");
    custody.removeItem("ring/1");
    Custody loaded = loadSnapshot();
    loaded.addItem("ring/2", 0);

    assertThat(loaded.getItemSequence("ring/2")).isGreaterThan(sequence);
  }

  @Test
  void largeInventoryHasSmallDeltasAndSnapshotChunks() {
    for (int index = 0; index < 200_000; index++) {
      custody.addItem("sword/" + index, 0);
    }
    writeChanges();
    custody.removeItem("sword/0");
    assertThat(writeChanges()).hasSizeLessThan(16);

    Custody loaded = new Custody();
    custody.beginSnapshot();
    boolean isComplete = false;
    for (int turn = 1; !isComplete; turn++) {
      custody.removeItem("sword/" + turn);
      custody.removeItem("sword/" + (200_000 - turn));
      custody.addItem("ring/" + turn, 0);
      isComplete = custody.continueSnapshot(65_536);
      byte[] section = writeChanges();
      assertThat(section).hasSizeLessThan(65_536);
      loaded.loadChanges(new ByteReader(section));
    }
    assertThat(loaded.listItems(null, null, Integer.MAX_VALUE))
        .isEqualTo(custody.listItems(null, null, Integer.MAX_VALUE));
  }

  @Test
  void mintLeavesRoomForAgreedTransfers() {
    custody.adjustReservedBalance("gold", 0, 5);

    assertThat(custody.getBalanceCapacity("gold")).isEqualTo(Custody.MAX_BALANCE - 5);
    assertThatThrownBy(() -> custody.adjustBalance("gold", Custody.MAX_BALANCE - 4))
        .isInstanceOf(IllegalStateException.class);
    custody.adjustBalance("gold", Custody.MAX_BALANCE - 5);
    assertThat(custody.getBalanceCapacity("gold")).isZero();
  }

  private static List<String> listPage(Custody holder, String caller, String after, int limit) {
    return holder.listPage(new PageRequest(null, after, null, limit, caller, "list"));
  }

  private Custody loadSnapshot() {
    writeChanges();
    custody.beginSnapshot();
    assertThat(custody.continueSnapshot(65_536)).isTrue();
    return loadChanges();
  }

  private Custody loadChanges() {
    Custody loaded = new Custody();
    loaded.loadChanges(new ByteReader(writeChanges()));
    return loaded;
  }

  private byte[] writeChanges() {
    ByteWriter output = new ByteWriter();
    custody.writeChanges(output);
    return output.toByteArray();
  }
}

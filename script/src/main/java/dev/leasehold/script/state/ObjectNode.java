package dev.leasehold.script.state;

import static dev.leasehold.script.Prefetch.loadHeader;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A plain object. Its slots are in insertion order, and keep their numbers during a transaction.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class ObjectNode extends Node {
  private static final int PUT = 1;
  private static final int DELETE = 2;
  private static final int MAX_PREFETCHED_SLOT_COUNT = 16;

  /** Plus the slot. Used only with a shared key table, whose slots are the same after a reload. */
  private static final int SET_SLOT = 3;

  /** In {@link #values}, stands for the slot's element of {@link #numbers}. */
  private static final Object UNBOXED = new Object();

  /** False for a result of {@code Object.create(null)}. Constant once the node is saved. */
  public boolean hasPrototype = true;

  private KeyTable keys;

  /** By slot; null if the key was deleted. */
  private @Nullable Object[] values;

  /**
   * By slot, the numbers that scripts have changed; null until the first change. Changing one again
   * stores no reference, so it gives the garbage collector nothing to scan or copy.
   */
  private double @Nullable [] numbers;

  /** Takes ownership of both arrays. The keys must be distinct. */
  public ObjectNode(String[] keys, @Nullable Object[] values) {
    this(KeyTable.create(keys), values);
  }

  ObjectNode(KeyTable keys, @Nullable Object[] values) {
    this.keys = keys;
    this.values = values;
  }

  public KeyTable getKeys() {
    if (reads != null && reads.recordAccess() && !keys.isShared()) {
      reads.recordAllEntries();
    }
    return keys;
  }

  /** Unlike {@link #getKeys}, this does not count as a read of a large object's keys. */
  public boolean hasSharedKeys() {
    recordAccess();
    return keys.isShared();
  }

  /** Returns the keys without recording a read. */
  KeyTable peekKeys() {
    return keys;
  }

  @Override
  int getPositionCount() {
    return keys.getSlotCount();
  }

  public int size() {
    return getKeys().getSlotCount() - keys.deletedCount;
  }

  /** Like {@link #getSlot}, without recording a read. */
  @Nullable Object peekSlot(int slot) {
    Object stored = values[slot];
    return stored == UNBOXED ? Numbers.boxNumber(requireNonNull(numbers)[slot]) : stored;
  }

  public @Nullable Object getSlot(int slot) {
    Object value = peekSlot(slot);
    if (reads != null) {
      reads.recordSlot(slot, value);
    }
    return value;
  }

  private int findSlot(String key) {
    recordAccess();
    return keys.findSlot(key);
  }

  // The stages of StateTree.prefetchTrees.

  int prefetchArrays() {
    return values.length + loadHeader(numbers);
  }

  long prefetchArrayEnds() {
    long sum = values.length == 0 || values[values.length - 1] == null ? 0 : 1;
    return numbers == null
        ? sum
        : sum
            + Double.doubleToRawLongBits(numbers[numbers.length / 2] + numbers[numbers.length - 1]);
  }

  int prefetchValues() {
    int sum = 0;
    for (int slot = 0; slot < Math.min(values.length, MAX_PREFETCHED_SLOT_COUNT); slot++) {
      sum += loadHeader(values[slot]);
    }
    return sum;
  }

  public @Nullable Object get(String key) {
    int slot = findSlot(key);
    return slot < 0 ? null : getSlot(slot);
  }

  /** Replaces the value in a slot that is not deleted. */
  public void setSlot(Transaction transaction, int slot, Object value) {
    saveSlot(transaction, slot);
    storeValue(slot, value);
  }

  private void storeValue(int slot, Object value) {
    Object stored = value;
    if (value instanceof Number number && keys.isShared()) {
      if (numbers == null) {
        numbers = new double[keys.getSlotCount()];
      }
      numbers[slot] = number.doubleValue();
      stored = UNBOXED;
    }
    if (values[slot] != stored) {
      values[slot] = stored;
    }
  }

  public void put(Transaction transaction, String key, Object value) {
    int slot = findSlot(key);
    if (slot >= 0 && values[slot] != null) {
      setSlot(transaction, slot, value);
      return;
    }
    transaction.beginChange(this);
    prepareKeyChange();
    slot = keys.getSlotCount();
    if (slot == values.length) {
      values = Arrays.copyOf(values, slot + slot / 2 + 4);
    }
    keys.appendKey(key);
    values[slot] = value;
  }

  public void delete(Transaction transaction, String key) {
    int slot = findSlot(key);
    if (slot >= 0 && values[slot] != null) {
      saveSlot(transaction, slot);
      prepareKeyChange();
      values[slot] = null;
      keys.deletedCount++;
    }
  }

  private void saveSlot(Transaction transaction, int slot) {
    if (transaction.beginChange(this) instanceof ObjectChange change) {
      change.saveSlot(slot);
    }
  }

  private void prepareKeyChange() {
    Transaction.reserveStack();
    if (keys.isShared()) {
      keys = keys.createPrivateCopy();
    }
  }

  /** Removes deleted slots if the object is small, or if they are the majority. */
  void compact() {
    int size = size();
    if (keys.isShared() || (size > KeyTable.MAX_SHARED_KEYS && keys.deletedCount <= size)) {
      return;
    }
    String[] liveKeys = new String[size];
    @Nullable Object[] liveValues = new Object[size];
    for (int slot = 0, index = 0; index < size; slot++) {
      if (values[slot] != null) {
        liveKeys[index] = keys.getKey(slot);
        liveValues[index++] = getSlot(slot);
      }
    }
    replaceContents(KeyTable.create(liveKeys), liveValues);
  }

  void replaceContents(KeyTable newKeys, @Nullable Object[] newValues) {
    keys = newKeys;
    values = newValues;
    numbers = null;
  }

  ObjectNode createShallowCopy() {
    ObjectNode copy =
        new ObjectNode(keys.isShared() ? keys : keys.createPrivateCopy(), values.clone());
    copy.hasPrototype = hasPrototype;
    copy.numbers = numbers == null ? null : numbers.clone();
    return copy;
  }

  @Override
  public void visitEntries(EntryVisitor visitor) {
    recordAccess();
    for (int slot = 0; slot < keys.getSlotCount(); slot++) {
      Object value = getSlot(slot);
      if (value != null) {
        Object replacement = visitor.visit(keys.getKey(slot), slot, value);
        if (replacement != value) {
          values[slot] = replacement;
        }
      }
    }
  }

  @Override
  Change createChange() {
    return new ObjectChange();
  }

  @Override
  boolean skipOperands(int code, ValueDecoder decoder) {
    if (code == PUT || code == DELETE) {
      decoder.readString();
    } else if (code - SET_SLOT >= keys.getSlotCount()) {
      throw new DecodingException("Unknown object operation " + code);
    }
    return code != DELETE;
  }

  @Override
  void applyOperations(Transaction transaction, ValueDecoder decoder) {
    for (int code = decoder.readInt(); code != Change.END; code = decoder.readInt()) {
      switch (code) {
        case PUT -> put(transaction, decoder.readString(), decoder.readValue());
        case DELETE -> delete(transaction, decoder.readString());
        default -> setSlot(transaction, code - SET_SLOT, decoder.readValue());
      }
    }
  }

  /** An entry of the list of original values, newest first. */
  private record SavedSlot(int slot, Object value, @Nullable SavedSlot next) {}

  private final class ObjectChange extends Change {
    private final KeyTable originalKeys = keys;
    private final int originalSlotCount = keys.getSlotCount();
    private final int originalDeletedCount = keys.deletedCount;
    private @Nullable SavedSlot savedSlots;
    private long savedLowSlots;
    private @Nullable IntOpenHashSet savedHighSlots;

    void saveSlot(int slot) {
      if (slot >= originalSlotCount) {
        return;
      }
      if (slot < Long.SIZE) {
        if ((savedLowSlots & (1L << slot)) == 0) {
          savedSlots = new SavedSlot(slot, requireNonNull(getSlot(slot)), savedSlots);
          savedLowSlots |= 1L << slot;
        }
        return;
      }
      if (savedHighSlots == null) {
        savedHighSlots = new IntOpenHashSet(4);
      }
      if (!savedHighSlots.contains(slot)) {
        Transaction.reserveStack();
        savedSlots = new SavedSlot(slot, requireNonNull(getSlot(slot)), savedSlots);
        savedHighSlots.add(slot);
      }
    }

    @Override
    Node getNode() {
      return ObjectNode.this;
    }

    @Override
    boolean hasKeyChanges() {
      return keys.getSlotCount() != originalSlotCount || keys.deletedCount != originalDeletedCount;
    }

    @Override
    void forEachKey(Consumer<@Nullable String> visitor) {
      for (SavedSlot saved = savedSlots; saved != null; saved = saved.next) {
        visitor.accept(keys.getKey(saved.slot));
      }
      for (int slot = originalSlotCount; slot < keys.getSlotCount(); slot++) {
        visitor.accept(keys.getKey(slot));
      }
    }

    @Override
    void scanAmounts(AmountScanner scanner) {
      for (SavedSlot saved = savedSlots; saved != null; saved = saved.next) {
        scanner.compareValues(
            getNode(), keys.getKey(saved.slot), saved.value, peekSlot(saved.slot));
      }
      for (int slot = originalSlotCount; slot < keys.getSlotCount(); slot++) {
        scanner.compareValues(getNode(), keys.getKey(slot), null, peekSlot(slot));
      }
    }

    @Override
    void undo() {
      Arrays.fill(values, originalSlotCount, keys.getSlotCount(), null);
      keys = originalKeys;
      if (!keys.isShared()) {
        keys.truncate(originalSlotCount);
        keys.deletedCount = originalDeletedCount;
      }
      for (SavedSlot saved = savedSlots; saved != null; saved = saved.next) {
        storeValue(saved.slot, saved.value);
        keys.indexSlot(saved.slot);
      }
    }

    @Override
    void encode(DeltaEncoder encoder) {
      for (SavedSlot saved = savedSlots; saved != null; saved = saved.next) {
        encodeSlot(encoder, saved.slot, saved.value);
      }
      for (int slot = originalSlotCount; slot < keys.getSlotCount(); slot++) {
        encodeSlot(encoder, slot, null);
      }
    }

    private void encodeSlot(DeltaEncoder encoder, int slot, @Nullable Object original) {
      String key = keys.getKey(slot);
      Object written = getSlot(slot);
      if (written == null) {
        if (original != null) {
          recordRemoval(key, original);
          encoder.writeInt(DELETE);
          encoder.writeString(key);
        }
        return;
      }
      Object value = encoder.importEntry(ObjectNode.this, key, slot, written);
      if (value.equals(original)) {
        storeValue(slot, requireNonNull(original));
        return;
      }
      storeValue(slot, value);
      recordRemoval(key, original);
      recordAddition(key, value);
      if (original != null && originalKeys.isShared()) {
        encoder.writeInt(SET_SLOT + slot);
      } else {
        encoder.writeInt(PUT);
        encoder.writeString(key);
      }
      encoder.writeEntryValue(key, slot, value);
    }

    @Override
    void finish() {
      compact();
    }
  }
}

package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An array. Insertion and removal at either end take amortized constant time. Holes may exist only
 * during a transaction.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class ArrayNode extends Node {
  public static final int MAX_LENGTH = 1 << 24;
  private static final int MAX_IDLE_CAPACITY = 64;
  private static final int SET = 1;
  private static final int INSERT = 2;
  private static final int REMOVE = 3;

  /** A hole in a node that is not saved, whose writes need no markers. */
  private static final Written HOLE = new Written();

  /** The elements are at {@code [head, head + size)}. */
  private Object[] elements;

  private int head;
  private int size;
  private int holeCount;

  /** Takes ownership of {@code elements}. */
  public ArrayNode(Object[] elements) {
    this.elements = elements;
    this.size = elements.length;
  }

  /** Takes ownership of {@code elements}, in which null is a hole. */
  public static ArrayNode createWithHoles(@Nullable Object[] elements) {
    @SuppressWarnings("NullAway") // The loop replaces each null.
    ArrayNode array = new ArrayNode(elements);
    for (int index = 0; index < elements.length; index++) {
      if (elements[index] == null) {
        elements[index] = HOLE;
        array.holeCount++;
      }
    }
    return array;
  }

  /** Stands in for an element that the transaction wrote or inserted. A null value is a hole. */
  private static final class Written {
    @Nullable Object value;
  }

  /** {@code elements} are those that the operation replaced or removed. */
  private record Operation(int code, int index, int count, Object[] elements) {}

  public int size() {
    recordAccess();
    return size;
  }

  @Override
  int getPositionCount() {
    return size;
  }

  public boolean hasHoles() {
    return holeCount > 0;
  }

  /** Like {@link #get} in a prepared transaction, without recording a read. */
  Object peekElement(int index) {
    return elements[head + index];
  }

  /** Returns null for a hole. */
  public @Nullable Object get(int index) {
    Object element = elements[head + Objects.checkIndex(index, size)];
    if (element instanceof Written written) {
      return written.value;
    } else if (reads != null) {
      reads.recordElement(index, element);
    }
    return element;
  }

  /** Replaces an element; a null {@code value} makes a hole. */
  public void set(Transaction transaction, int index, @Nullable Object value) {
    int holeDifference = (value == null ? 1 : 0) - (get(index) == null ? 1 : 0);
    if (!isSaved()) {
      elements[head + index] = value == null ? HOLE : value;
      holeCount += holeDifference;
      return;
    }
    Object element = elements[head + index];
    Written written = element instanceof Written existing ? existing : new Written();
    if (written != element && transaction.beginChange(this) instanceof ArrayChange change) {
      change.operations.add(new Operation(SET, index, 1, new Object[] {element}));
      change.writtenIndexes.add(index);
    }
    elements[head + index] = written;
    written.value = value;
    holeCount += holeDifference;
  }

  public void insertHoles(Transaction transaction, int index, int count) {
    Objects.checkIndex(index, size + 1);
    Object[] holes = new Object[count];
    if (transaction.beginChange(this) instanceof ArrayChange change) {
      transaction.countInsertion(this, count);
      Arrays.setAll(holes, _ -> new Written());
      ensureCapacity(index, count);
      Transaction.reserveStack();
      change.recordInsertion(index, count);
    } else {
      Arrays.fill(holes, HOLE);
    }
    recordSplice(index, 0, count);
    insertElements(index, holes);
    holeCount += count;
  }

  public void remove(Transaction transaction, int index, int count) {
    Objects.checkFromIndexSize(index, count, size);
    Transaction.reserveStack();
    if (transaction.beginChange(this) instanceof ArrayChange change) {
      change.recordDeletion(index, count);
    }
    for (int offset = 0; offset < count && holeCount > 0; offset++) {
      holeCount -= get(index + offset) == null ? 1 : 0;
    }
    recordSplice(index, count, 0);
    removeElements(index, count);
  }

  private void recordSplice(int index, int removedCount, int insertedCount) {
    if (reads != null) {
      reads.recordSplice(index, removedCount, insertedCount);
    }
  }

  /**
   * Makes space for an insertion at {@code index}. The other end keeps some of its space, so that
   * alternating ends does not copy each time.
   */
  private void ensureCapacity(int index, int extraCount) {
    int tailCount = elements.length - head - size;
    boolean isPrepended = isFront(index);
    if (extraCount > (isPrepended ? head : tailCount)) {
      int newHead = isPrepended ? extraCount + size / 2 : Math.min(head, size / 4);
      Object[] grown =
          new Object
              [newHead
                  + size
                  + (isPrepended ? Math.min(tailCount, size / 4) : extraCount + size / 2)];
      System.arraycopy(elements, head, grown, newHead, size);
      elements = grown;
      head = newHead;
    }
  }

  private boolean isFront(int index) {
    return index == 0 && size > 0;
  }

  private void insertElements(int index, Object[] inserted) {
    ensureCapacity(index, inserted.length);
    if (isFront(index)) {
      head -= inserted.length;
    } else {
      System.arraycopy(
          elements, head + index, elements, head + index + inserted.length, size - index);
    }
    System.arraycopy(inserted, 0, elements, head + index, inserted.length);
    size += inserted.length;
  }

  private void removeElements(int index, int count) {
    size -= count;
    if (index == 0) {
      Arrays.fill(elements, head, head + count, null);
      head += count;
    } else {
      System.arraycopy(elements, head + index + count, elements, head + index, size - index);
      Arrays.fill(elements, head + size, head + size + count, null);
    }
  }

  void replaceContents(Object[] newElements) {
    elements = newElements;
    head = 0;
    size = newElements.length;
  }

  ArrayNode createShallowCopy() {
    return new ArrayNode(Arrays.copyOfRange(elements, head, head + size));
  }

  @Override
  public void visitEntries(EntryVisitor visitor) {
    recordAccess();
    for (int index = 0; index < size; index++) {
      Object value = get(index);
      Object replacement = visitor.visit(null, index, value);
      if (replacement != value) {
        elements[head + index] = requireNonNull(replacement);
      }
    }
  }

  @Override
  Change createChange() {
    return new ArrayChange();
  }

  @Override
  boolean skipOperands(int code, ValueDecoder decoder) {
    decoder.readInt();
    if (code == INSERT || code == REMOVE) {
      decoder.readInt();
    } else if (code != SET) {
      throw new DecodingException("Unknown array operation " + code);
    }
    return code == SET;
  }

  @Override
  void applyOperations(Transaction transaction, ValueDecoder decoder) {
    for (int code = decoder.readInt(); code != Change.END; code = decoder.readInt()) {
      switch (code) {
        case SET -> set(transaction, decoder.readInt(), decoder.readValue());
        case INSERT -> insertHoles(transaction, decoder.readInt(), decoder.readInt());
        case REMOVE -> remove(transaction, decoder.readInt(), decoder.readInt());
        default -> throw new DecodingException("Unknown array operation " + code);
      }
    }
  }

  /**
   * Encoded as the insertions and removals in order, then the written elements at their final
   * indexes.
   */
  private final class ArrayChange extends Change {
    final List<Operation> operations = new ArrayList<>(4);
    final IntArrayList writtenIndexes = new IntArrayList(4);

    void recordInsertion(int index, int count) {
      Operation last = operations.isEmpty() ? null : operations.getLast();
      if (index < size) {
        writtenIndexes.replaceAll((int written) -> written >= index ? written + count : written);
      }
      for (int offset = 0; offset < count; offset++) {
        writtenIndexes.add(index + offset);
      }
      if (last != null && last.code == INSERT && last.index + last.count == index) {
        operations.set(
            operations.size() - 1,
            new Operation(INSERT, last.index, last.count + count, last.elements));
      } else {
        operations.add(new Operation(INSERT, index, count, new Object[0]));
      }
    }

    void recordDeletion(int index, int count) {
      int[] indexes = writtenIndexes.elements();
      int keptCount = 0;
      for (int position = 0; position < writtenIndexes.size(); position++) {
        int written = indexes[position];
        if (written < index || written >= index + count) {
          indexes[keptCount++] = written < index ? written : written - count;
        }
      }
      writtenIndexes.size(keptCount);
      operations.add(
          new Operation(
              REMOVE,
              index,
              count,
              Arrays.copyOfRange(elements, head + index, head + index + count)));
    }

    @Override
    Node getNode() {
      return ArrayNode.this;
    }

    @Override
    void scanAmounts(AmountScanner scanner) {
      int growth = 0;
      boolean hasSplice = false;
      for (Operation operation : operations) {
        if (operation.code != SET) {
          hasSplice = true;
          growth += operation.code == INSERT ? operation.count : -operation.count;
        }
      }
      if (growth != 0) {
        scanner.visitor.visitDifference(id, null, growth);
      } else if (!hasSplice) {
        for (Operation operation : operations) {
          scanner.compareValues(
              getNode(), operation.index, operation.elements[0], peekElement(operation.index));
        }
      }
    }

    @Override
    void undo() {
      for (Operation operation : operations.reversed()) {
        switch (operation.code) {
          case SET -> elements[head + operation.index] = operation.elements[0];
          case INSERT -> removeElements(operation.index, operation.count);
          default -> insertElements(operation.index, operation.elements);
        }
      }
      holeCount = 0;
      if (reads != null) {
        reads.resetWindow();
      }
    }

    /** Frees the space of removed elements, which the size of the state no longer counts. */
    @Override
    void finish() {
      if (elements.length > 4 * size + MAX_IDLE_CAPACITY) {
        replaceContents(Arrays.copyOfRange(elements, head, head + size));
      }
    }

    @Override
    void encode(DeltaEncoder encoder) {
      for (Operation operation : operations) {
        for (Object element : operation.elements) {
          if (!(element instanceof Written)) {
            recordRemoval(null, element);
          }
        }
        if (operation.code != SET) {
          encoder.writeInt(operation.code);
          encoder.writeInt(operation.index);
          encoder.writeInt(operation.count);
        }
      }
      for (int position = 0; position < writtenIndexes.size(); position++) {
        int index = writtenIndexes.getInt(position);
        Object value = encoder.importEntry(ArrayNode.this, null, index, get(index));
        elements[head + index] = value;
        recordAddition(null, value);
        encoder.writeInt(SET);
        encoder.writeInt(index);
        encoder.writeEntryValue(null, index, value);
      }
    }
  }
}

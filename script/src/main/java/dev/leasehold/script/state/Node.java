package dev.leasehold.script.state;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A container in the state tree.
 *
 * <p>A saved value is an {@code Integer}, a finite {@code Double}, a {@code Boolean}, a {@code
 * String}, a {@link Constant} or a node. During a transaction an entry may hold any script value;
 * it is converted when the transaction is prepared.
 *
 * <p>A node is <b>attached</b> if its parent chain reaches the root. Handlers may hold and modify
 * detached nodes, and a detached node may share children with other nodes, as the old array does
 * after {@code list = list.filter(f)}.
 */
public abstract sealed class Node permits ObjectNode, ArrayNode, SortedMapNode, BytesNode {
  static final long ROOT_ID = 1;

  /** No saved state reaches this ID. */
  static final long FIRST_VOLATILE_ID = 1L << 48;

  /**
   * A size holds two sums, so that one addition maintains both. The low 32 bits are the bytes that
   * count toward {@link StateTree#MAX_BYTES}. The others count the 8-byte words of object headers,
   * references and hash entries.
   */
  static final long HEAP_WORD = 1L << 32;

  /**
   * Never reused within an object. 0 until the node is saved; changes to such a node are not
   * tracked.
   */
  long id;

  @Nullable Node parent;

  /**
   * The {@link StateTree#generation} in which the log last defined this node, or removed it from a
   * node that the log had.
   */
  int loggedGeneration;

  /**
   * If false, each child has this node as its parent and is not stale, and {@link #byteSize} and
   * {@link #height} are valid. An attached node is never stale.
   */
  boolean stale = true;

  /** Size of the subtree, as {@link #measureEntry} counts it. */
  long byteSize;

  /** An upper bound of the number of container levels below this one. */
  short height;

  /**
   * Index into the current transaction's changes; valid only if the change there names this node.
   */
  int changeIndex;

  /**
   * For the script engine: index into the running handler's views, valid only if the view there
   * names this node.
   */
  public int viewIndex;

  /** Whether the node belongs to a durable handler's copy of the volatile state. */
  public boolean isReadOnlyCopy;

  /** Null unless a {@link ReadRecorder} or {@link StateReads} tracks this node. */
  @Nullable ReadObserver reads;

  /** Whether any {@link StateReads} has ever had this node. */
  boolean isReadByView;

  /** For views: index into the copies of the state, valid only if the one there names this node. */
  public int copyIndex;

  /**
   * Visits an entry and returns its new value. {@code key} is null in an array, and {@code value}
   * for a hole.
   */
  @FunctionalInterface
  public interface EntryVisitor {
    @Nullable Object visit(@Nullable String key, int index, @Nullable Object value);
  }

  /** Visits the entries in order. A replaced value is not tracked by any transaction. */
  public abstract void visitEntries(EntryVisitor visitor);

  abstract Change createChange();

  /** Returns the number of slots, elements, entries or bytes, without recording a read. */
  abstract int getPositionCount();

  final void recordAccess() {
    if (reads != null) {
      reads.recordAccess();
    }
  }

  final void recordChange() {
    if (reads != null) {
      reads.recordChange();
    }
  }

  /** Applies what {@link Change#encode} wrote. */
  abstract void applyOperations(Transaction transaction, ValueDecoder decoder);

  public final long getId() {
    return id;
  }

  public final @Nullable Node getParent() {
    return parent;
  }

  /** Reads the operands of the operation {@code code}, and returns whether a value follows them. */
  abstract boolean skipOperands(int code, ValueDecoder decoder);

  public final boolean isSaved() {
    return id != 0;
  }

  /** Returns whether the node belongs to a {@link VolatileState}. */
  public final boolean isVolatile() {
    return id >= FIRST_VOLATILE_ID;
  }

  final void forEachChild(Consumer<Node> action) {
    visitEntries(
        (key, index, value) -> {
          if (value instanceof Node child) {
            action.accept(child);
          }
          return value;
        });
  }

  final boolean isAttached() {
    Node top = this;
    while (top.parent != null) {
      top = top.parent;
    }
    return top.id == ROOT_ID;
  }

  /** Returns whether a reader that starts from the snapshot {@code generation} has this node. */
  final boolean isLoggedIn(int generation) {
    Node node = this;
    while (node.loggedGeneration != generation && node.parent != null) {
      node = node.parent;
    }
    return node.loggedGeneration == generation || node.id == ROOT_ID;
  }

  final void markStale() {
    for (Node node = this; node != null; node = node.parent) {
      node.stale = true;
    }
  }

  /** Returns the path for an error message. Searches each ancestor linearly. */
  public final String findPath() {
    if (reads != null && reads.path != null) {
      return reads.path;
    }
    String path = computePath();
    if (reads != null) {
      reads.recordPath(path);
    }
    return path;
  }

  private String computePath() {
    if (parent == null) {
      return id == ROOT_ID ? "" : "(removed from state)";
    }
    StringBuilder entry = new StringBuilder();
    parent.visitEntries(
        (key, index, value) -> {
          if (value == this && entry.isEmpty()) {
            entry.append(InvalidValueException.formatEntry(key, index));
          }
          return value;
        });
    return parent.computePath() + (entry.isEmpty() ? "[moved]" : entry);
  }

  /** Returns the size of an entry (see {@link #HEAP_WORD}), without the subtree of a child node. */
  static long measureEntry(@Nullable String key, @Nullable Object value) {
    long keySize = key == null ? 0 : key.length() + 1 + 10 * HEAP_WORD;
    if (value instanceof String text) {
      return keySize + text.length() + 2 + 6 * HEAP_WORD;
    } else if (value instanceof Node) {
      return keySize + 2 + 12 * HEAP_WORD;
    }
    return keySize + (value instanceof Double ? 8 : 2) + 3 * HEAP_WORD;
  }
}

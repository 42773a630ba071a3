package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one step to a {@link StateTree}. It ends with {@link #prepare} and {@link
 * #commit}, or with {@link #rollBack}.
 */
public final class Transaction {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final byte[] NO_CHANGES = {};

  /** Never modified. Unlike {@code List.of()}, it keeps the call sites monomorphic. */
  private static final List<Change> NO_CHANGED_NODES = new ArrayList<>(0);

  private static final int INITIAL_CHANGE_CAPACITY = 5;
  private static final int RESERVED_FRAME_COUNT = 96;
  private static final int MAX_INSERTED_COUNT = 1_000_000;

  private final StateTree tree;
  private final long originalNextNodeId;
  private List<Change> changes = NO_CHANGED_NODES;
  private final Linker linker = new Linker();
  private int insertedCount;
  private Collection<Node> rewrittenNodes = List.of();

  private @Nullable Long2ObjectMap<Node> namedNodes;

  public Transaction(StateTree tree) {
    this.tree = tree;
    this.originalNextNodeId = tree.nextNodeId;
  }

  /**
   * Throws {@link StackOverflowError} now if little stack is left. A script in runaway recursion
   * could otherwise overflow it in the middle of a structural change, which could then not be
   * undone.
   */
  static void reserveStack() {
    descendStack(RESERVED_FRAME_COUNT);
  }

  private static int descendStack(int frameCount) {
    return frameCount == 0 ? 0 : descendStack(frameCount - 1) + 1;
  }

  /**
   * Declares that this transaction will be rolled back, and its delta may then be passed to {@link
   * StateTree#applyPostponedDelta}, which would otherwise have to search the whole state.
   */
  public void markPostponed() {
    namedNodes = new Long2ObjectOpenHashMap<>(2);
    tree.postponedNodes = namedNodes;
  }

  /** Returns whether a saved node was written, though possibly with the value that it had. */
  public boolean hasWrites() {
    return !changes.isEmpty();
  }

  /** Must precede each modification of {@code node}. Returns null if the node is not saved. */
  @Nullable Change beginChange(Node node) {
    if (node.changeIndex < changes.size() && changes.get(node.changeIndex).getNode() == node) {
      return changes.get(node.changeIndex);
    }
    if (!node.isSaved()) {
      return null;
    }
    node.recordChange();
    if (tree.snapshot != null) {
      tree.snapshot.preserveNode(node);
    }
    Change change = node.createChange();
    if (changes.isEmpty()) {
      changes = new ArrayList<>(INITIAL_CHANGE_CAPACITY);
    }
    node.changeIndex = changes.size();
    changes.add(change);
    return change;
  }

  /**
   * Bounds the memory that the few bytes of an insertion can make the reader of a delta allocate.
   */
  void countInsertion(ArrayNode array, int count) {
    if (count > MAX_INSERTED_COUNT - insertedCount) {
      throw new InvalidValueException(
              "cannot grow: a turn can insert at most "
                  + MAX_INSERTED_COUNT
                  + " elements into saved arrays")
          .prependPath(array.findPath());
    }
    insertedCount += count;
  }

  void preserveEntry(SortedMapNode map, String key, @Nullable Object value) {
    if (tree.snapshot != null) {
      tree.snapshot.preserveEntry(map, key, value);
    }
  }

  /**
   * Converts and checks what was written, and returns the delta. The transaction can still be
   * rolled back.
   *
   * @param importer converts one script value to a state value, and returns a state value
   *     unchanged. The entries of a node that it creates are converted in turn
   * @throws InvalidValueException if the state cannot be saved; the caller must roll back
   */
  public byte[] prepare(UnaryOperator<Object> importer) {
    return prepare(importer, StateTree.MAX_BYTES);
  }

  /** As {@link #prepare(UnaryOperator)}, with another limit on the length of the result. */
  public byte[] prepare(UnaryOperator<Object> importer, int maxDeltaBytes) {
    if (changes.isEmpty()) {
      return NO_CHANGES;
    }
    DeltaEncoder encoder = new DeltaEncoder(tree, linker, importer);
    encoder.maxBytes = maxDeltaBytes;
    encoder.namedNodes = namedNodes;
    boolean needsLinking = false;
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      encoder.writeChange(change);
      needsLinking |=
          change.sizeDifference != 0
              || change.removedChildren != null
              || change.addedChildren != null;
    }
    if (tree.isPartial()) {
      if (requireNonNull(tree.replayedDelta).length == 0 && encoder.output.size() > 0) {
        // Only linking, which needs the whole state, would find the reason.
        throw new InvalidValueException("could not be saved").prependPath("state");
      }
    } else if (needsLinking) {
      linker.linkChanges(changes);
      if (tree.getByteSize() > StateTree.MAX_BYTES) {
        throw new InvalidValueException(
                "would take " + tree.getByteSize() + " bytes; the limit is " + StateTree.MAX_BYTES)
            .prependPath("state");
      }
    }
    rewrittenNodes = encoder.listRewrittenNodes();
    return encoder.toByteArray();
  }

  /** Requires that the transaction is prepared and not committed. Only stored reruns need it. */
  public void visitAmounts(AmountVisitor visitor) {
    AmountScanner scanner = new AmountScanner(visitor, originalNextNodeId);
    for (int index = 0; index < changes.size(); index++) {
      changes.get(index).scanAmounts(scanner);
    }
  }

  /** Compares two results of {@link #prepare}, which different versions may have returned. */
  public static boolean isSameDelta(byte[] first, byte[] second) {
    return Arrays.equals(
        first,
        DeltaEncoder.getContentOffset(first),
        first.length,
        second,
        DeltaEncoder.getContentOffset(second),
        second.length);
  }

  public void commit() {
    if (tree.journal != null) {
      tree.journal.recordCommit(changes, linker);
    }
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      change.finish();
      if (change.removedChildren != null && !change.isWrittenInFull) {
        markLogged(change.removedChildren);
      }
    }
    if (!rewrittenNodes.isEmpty()) {
      markLogged(rewrittenNodes);
    }
    tree.cacheState();
  }

  private void markLogged(Collection<Node> nodes) {
    for (Node node : nodes) {
      node.loggedGeneration = tree.generation;
    }
  }

  /** Restores the state. The transaction is empty afterwards. */
  public void rollBack() {
    linker.undo();
    changes.forEach(Change::undo);
    changes = NO_CHANGED_NODES;
    rewrittenNodes = List.of();
    tree.releaseNodeIds(originalNextNodeId);
    tree.refreshCachedState();
  }
}

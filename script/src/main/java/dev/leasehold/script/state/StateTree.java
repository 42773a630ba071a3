package dev.leasehold.script.state;

import static dev.leasehold.script.Prefetch.loadHeader;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.Prefetch;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The state of one object. It is changed only through a {@link Transaction}, one at a time. Another
 * may begin while one is only prepared, if both are rolled back, the later one first.
 */
public final class StateTree {
  public static final int MAX_BYTES = 96 << 20;
  public static final int MAX_DEPTH = 128;
  private static final KeyTable ROOT_KEYS = KeyTable.create(new String[] {"state"});
  private static final KeyTable VOLATILE_ROOT_KEYS = KeyTable.create(new String[] {"volatile"});

  /** Holds the state in its only slot, so that replacing the state is an ordinary change. */
  final ObjectNode root;

  /**
   * The value of the root's slot, which saves two cache misses per step; null from a replacement
   * until its commit.
   */
  private @Nullable Object cachedState;

  long nextNodeId = Node.ROOT_ID + 1;

  /** The number of snapshots that have begun since the load. */
  int generation;

  /**
   * Every node that the log has defined, detached ones included; null unless the tree is loading.
   */
  @Nullable Long2ObjectMap<Node> nodesById;

  /** The nodes that the delta of the latest {@link Transaction#markPostponed} names, or null. */
  @Nullable Long2ObjectMap<Node> postponedNodes;

  private @Nullable AllocationCounter allocationCounter;

  /** The logged delta of the step that is being replayed, or null. */
  byte @Nullable [] replayedDelta;

  @Nullable SnapshotWriter snapshot;
  @Nullable ChangeJournal journal;
  private @Nullable AmbiguousKeys ambiguousKeys;

  /** Not null from the first {@link #applyReads} until {@link #loadSnapshot}. */
  private @Nullable PartialState partialState;

  public StateTree() {
    this(ROOT_KEYS);
  }

  private StateTree(KeyTable rootKeys) {
    root = new ObjectNode(rootKeys, new Object[] {Constant.NULL});
    root.id = Node.ROOT_ID;
    root.stale = false;
  }

  /** Creates a tree whose nodes are {@link Node#isVolatile}. */
  static StateTree createVolatile() {
    StateTree tree = new StateTree(VOLATILE_ROOT_KEYS);
    tree.nextNodeId = Node.FIRST_VOLATILE_ID;
    return tree;
  }

  /** {@link #loadSnapshot}, the deltas and {@link #endLoad} must follow. */
  public static StateTree beginLoad(HeapGuard guard) {
    StateTree tree = new StateTree();
    tree.allocationCounter = new AllocationCounter(guard);
    tree.nodesById = new Long2ObjectOpenHashMap<>();
    tree.nodesById.put(Node.ROOT_ID, tree.root);
    return tree;
  }

  /** Prepares the replay of a step that precedes the snapshot. See {@link ReadRecorder#endStep}. */
  public void applyReads(byte[] reads) {
    PartialState partial = partialState == null ? new PartialState(this) : partialState;
    partialState = partial;
    loadChanges(_ -> partial.applyReads(reads));
  }

  boolean isPartial() {
    return partialState != null;
  }

  /**
   * Loads {@code snapshotBytes}, unless it is empty. The nodes that replayed handlers hold keep
   * their identity.
   */
  public void loadSnapshot(byte[] snapshotBytes) {
    if (partialState != null) {
      partialState.releaseNodes();
      partialState = null;
      root.replaceContents(ROOT_KEYS, new Object[] {Constant.NULL});
    }
    if (snapshotBytes.length > 0) {
      ValueDecoder decoder = createDecoder(snapshotBytes);
      long snapshotNextNodeId = decoder.readLong();
      loadChanges(transaction -> setState(transaction, decoder.readValue()));
      nextNodeId = snapshotNextNodeId;
    }
  }

  /**
   * Applies a result of {@link Transaction#prepare}. Replayed transactions may run between deltas.
   */
  public void applyDelta(byte[] delta) {
    applyDelta(createDecoder(delta));
  }

  /**
   * Applies, to a loaded tree, the delta of a transaction that was rolled back. That transaction
   * must have reached only attached nodes, and the state must not have changed since.
   */
  public void applyPostponedDelta(byte[] delta) {
    Long2ObjectMap<Node> nodes = postponedNodes;
    postponedNodes = null;
    if (nodes == null) {
      nodes = new Long2ObjectOpenHashMap<>();
      indexSubtree(root, nodes);
    }
    applyDelta(new ValueDecoder(delta, nodes));
  }

  private static void indexSubtree(Node node, Long2ObjectMap<Node> nodes) {
    nodes.put(node.id, node);
    node.forEachChild(child -> indexSubtree(child, nodes));
  }

  private void applyDelta(ValueDecoder decoder) {
    loadChanges(
        transaction -> {
          while (decoder.hasRemaining()) {
            long nodeId = decoder.readLong();
            if (nodeId == 0) {
              decoder.readValue();
            } else {
              decoder.getNode(nodeId).applyOperations(transaction, decoder);
            }
          }
        });
    nextNodeId = Math.max(nextNodeId, decoder.maxNodeId + 1);
  }

  /** Runs {@code step}, which prepares a transaction that should result in {@code loggedDelta}. */
  public void replayStep(byte[] loggedDelta, Runnable step) {
    replayedDelta = loggedDelta;
    try {
      step.run();
    } finally {
      replayedDelta = null;
    }
  }

  private ValueDecoder createDecoder(byte[] bytes) {
    return new ValueDecoder(bytes, requireNonNull(nodesById), requireNonNull(allocationCounter));
  }

  private void loadChanges(Consumer<Transaction> reader) {
    cachedState = null;
    Transaction transaction = new Transaction(this);
    try {
      reader.accept(transaction);
      // This links the nodes. The new ones have IDs from nextNodeId up, so they are not encoded
      // again.
      transaction.prepare(UnaryOperator.identity());
      transaction.commit();
    } catch (DecodingException | HeapGuard.FullHeapException error) {
      throw error;
    } catch (RuntimeException error) {
      throw new DecodingException(
          "The object log does not describe a valid state: " + error, error);
    }
  }

  /** Frees the IDs from {@code firstId} on. After a replay has diverged, the log defines them. */
  void releaseNodeIds(long firstId) {
    for (long id = firstId; nodesById != null && id < nextNodeId; id++) {
      nodesById.remove(id);
    }
    nextNodeId = firstId;
  }

  public void endLoad() {
    if (ambiguousKeys != null) {
      ambiguousKeys.resolveNodes(requireNonNull(nodesById));
    }
    nodesById = null;
    allocationCounter = null;
  }

  void addCandidateKeys(long nodeId, KeyTable keys) {
    if (ambiguousKeys == null) {
      ambiguousKeys = new AmbiguousKeys();
    }
    ambiguousKeys.addCandidate(nodeId, keys);
  }

  public boolean hasLoadedAmbiguousDelta() {
    return ambiguousKeys != null;
  }

  /** Describes the objects in the loaded state whose keys are uncertain, or returns null. */
  public @Nullable String findAmbiguity() {
    return ambiguousKeys == null ? null : ambiguousKeys.describeAttachedNodes();
  }

  public Object getState() {
    return cachedState != null ? cachedState : requireNonNull(root.getSlot(0));
  }

  /** A read-only transaction may have cached a state that an enclosing one has now undone. */
  void refreshCachedState() {
    cachedState = root.getSlot(0);
  }

  void cacheState() {
    if (cachedState == null) {
      cachedState = getState();
    }
  }

  /** Loads the top level of the first {@code count} trees. See {@link Prefetch}. */
  public static long prefetchTrees(StateTree[] trees, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += trees[index].root.byteSize + loadHeader(trees[index].cachedState);
    }
    for (int index = 0; index < count; index++) {
      if (trees[index].cachedState instanceof ObjectNode state) {
        sum += state.prefetchArrays();
      }
    }
    for (int index = 0; index < count; index++) {
      if (trees[index].cachedState instanceof ObjectNode state) {
        sum +=
            state.prefetchArrayEnds() + trees[index].root.id + loadHeader(trees[index].root.parent);
      }
    }
    for (int index = 0; index < count; index++) {
      if (trees[index].cachedState instanceof ObjectNode state) {
        sum += state.prefetchValues();
      }
    }
    return sum;
  }

  /** Reports later commits to {@code newJournal}, or to none if it is null. */
  public void setJournal(@Nullable ChangeJournal newJournal) {
    journal = newJournal;
  }

  public void setState(Transaction transaction, Object state) {
    cachedState = null;
    root.setSlot(transaction, 0, state);
  }

  /** Returns the size that counts toward {@link #MAX_BYTES}. */
  public long getByteSize() {
    return root.byteSize % Node.HEAP_WORD;
  }

  /**
   * Returns a high estimate: it assumes two bytes per character, and that no key or value is
   * shared.
   */
  public long estimateHeapBytes() {
    return 2 * getByteSize() + root.byteSize / Node.HEAP_WORD * Long.BYTES;
  }

  /** Begins a snapshot of the current state, abandoning an unfinished one. */
  public SnapshotWriter beginSnapshot() {
    beginGeneration();
    snapshot = new SnapshotWriter(this);
    return snapshot;
  }

  /** Returns a delta that defines {@code node}, which is empty if this generation has it. */
  public byte[] defineNode(Node node) {
    if (!node.isSaved() || node.isLoggedIn(generation)) {
      return Transaction.NO_CHANGES;
    }
    DeltaEncoder encoder = new DeltaEncoder(this, new Linker(), UnaryOperator.identity());
    encoder.writeDefinition(node);
    encoder.listRewrittenNodes().forEach(written -> written.loggedGeneration = generation);
    return encoder.toByteArray();
  }

  /** Makes later deltas valid for a reader that has only the nodes that are attached now. */
  public void beginGeneration() {
    generation++;
  }
}

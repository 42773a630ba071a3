package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The state of one object. It is changed only through a {@link Transaction}, one at a time. */
public final class StateTree {
  public static final int MAX_BYTES = 96 << 20;
  public static final int MAX_DEPTH = 128;
  private static final KeyTable ROOT_KEYS = KeyTable.create(new String[] {"state"});

  /** Holds the state in its only slot, so that replacing the state is an ordinary change. */
  private final ObjectNode root = new ObjectNode(ROOT_KEYS, new Object[] {Constant.NULL});

  long nextNodeId = Node.ROOT_ID + 1;

  /**
   * Every node that the log has defined, detached ones included; null unless the tree is loading.
   */
  @Nullable Long2ObjectMap<Node> nodesById;

  @Nullable SnapshotWriter snapshot;

  public StateTree() {
    root.id = Node.ROOT_ID;
    root.stale = false;
  }

  /**
   * Starts from a snapshot or, if {@code snapshot} is empty, from no state. {@link #endLoad} must
   * follow the deltas.
   */
  public static StateTree beginLoad(byte[] snapshot) {
    StateTree tree = new StateTree();
    Long2ObjectMap<Node> nodesById = new Long2ObjectOpenHashMap<>();
    nodesById.put(Node.ROOT_ID, tree.root);
    tree.nodesById = nodesById;
    if (snapshot.length > 0) {
      ValueDecoder decoder = new ValueDecoder(snapshot, nodesById);
      long nextNodeId = decoder.readLong();
      Transaction transaction = new Transaction(tree);
      tree.setState(transaction, decoder.readValue());
      transaction.commitLoaded();
      tree.nextNodeId = nextNodeId;
    }
    return tree;
  }

  /**
   * Applies a result of {@link Transaction#prepare}. Replayed transactions may run between deltas.
   */
  public void applyDelta(byte[] delta) {
    ValueDecoder decoder = new ValueDecoder(delta, requireNonNull(nodesById));
    Transaction transaction = new Transaction(this);
    while (decoder.hasRemaining()) {
      long nodeId = decoder.readLong();
      if (nodeId == 0) {
        decoder.readValue();
      } else {
        decoder.getNode(nodeId).applyOperations(transaction, decoder);
      }
    }
    transaction.commitLoaded();
    nextNodeId = Math.max(nextNodeId, decoder.maxNodeId + 1);
  }

  public void endLoad() {
    nodesById = null;
  }

  public Object getState() {
    return requireNonNull(root.getSlot(0));
  }

  public void setState(Transaction transaction, Object state) {
    root.setSlot(transaction, 0, state);
  }

  /** Returns the size that counts toward {@link #MAX_BYTES}. */
  public long getByteSize() {
    return root.byteSize;
  }

  /** Begins a snapshot of the current state, abandoning an unfinished one. */
  public SnapshotWriter beginSnapshot() {
    snapshot = new SnapshotWriter(this);
    return snapshot;
  }
}

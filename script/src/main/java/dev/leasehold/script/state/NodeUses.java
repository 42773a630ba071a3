package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the last delta that names each node, so that a loading tree need not keep every node that
 * its log has removed.
 */
public final class NodeUses {
  private static final int PAGE_SIZE = 64;
  private static final int FIRST_SLOT_CODE = 3;
  private static final Node ONE_SLOT_OBJECT =
      new ObjectNode(new String[] {"key"}, new Object[] {Constant.NULL});

  private final StateTree tree;
  private final Long2ObjectMap<Node> nodesById;
  private final Long2IntOpenHashMap lastUseIndexes = new Long2IntOpenHashMap();

  /** The tags of the nodes that the scanned deltas define, in pages of consecutive IDs. */
  private final Long2ObjectMap<byte[]> tagPages = new Long2ObjectOpenHashMap<>();

  private long nextNodeId;

  public NodeUses(StateTree tree) {
    this.tree = tree;
    nodesById = requireNonNull(tree.nodesById);
    nextNodeId = tree.nextNodeId;
    lastUseIndexes.defaultReturnValue(-1);
  }

  /** Takes each delta that the tree has not applied yet, in order. */
  public void addDelta(int index, byte[] delta) {
    new DeltaScanner(new ValueDecoder(delta, nodesById), new UseRecorder(index)).scanDelta();
  }

  /** Forgets the IDs that no delta from {@code nextIndex} on names. */
  public void releaseNodes(int nextIndex) {
    if (!tree.hasLoadedAmbiguousDelta()) {
      nodesById
          .keySet()
          .removeIf((long id) -> id != Node.ROOT_ID && lastUseIndexes.get(id) < nextIndex);
    }
  }

  /** The object's keys at a later delta are unknown, and all slots have the same operands. */
  private static boolean skipObjectOperands(int code, ValueDecoder decoder) {
    return ONE_SLOT_OBJECT.skipOperands(Math.min(code, FIRST_SLOT_CODE), decoder);
  }

  private byte[] getTagPage(long nodeId) {
    return tagPages.computeIfAbsent(nodeId / PAGE_SIZE, (long _) -> new byte[PAGE_SIZE]);
  }

  private final class UseRecorder implements DeltaScanner.Visitor {
    private final int deltaIndex;
    private final List<KeyTable> keyLists = new ArrayList<>();

    UseRecorder(int deltaIndex) {
      this.deltaIndex = deltaIndex;
    }

    @Override
    public DeltaScanner.OperandSkipper beginOperations(long nodeId, ValueDecoder decoder) {
      addReference(nodeId);
      return switch (getTagPage(nodeId)[(int) (nodeId % PAGE_SIZE)]) {
        case ValueEncoder.ARRAY -> new ArrayNode(new Object[0])::skipOperands;
        case ValueEncoder.SORTED_MAP -> new SortedMapNode()::skipOperands;
        case ValueEncoder.BYTES -> new BytesNode(new byte[0])::skipOperands;
        default -> {
          Node node = nodesById.get(nodeId);
          yield node == null || node instanceof ObjectNode
              ? NodeUses::skipObjectOperands
              : node::skipOperands;
        }
      };
    }

    @Override
    public void addReference(long nodeId) {
      lastUseIndexes.put(nodeId, deltaIndex);
    }

    @Override
    public void addDefinition(long nodeId, int tag) {
      if (nodeId < nextNodeId) {
        // A replayed handler may hold the node, so it must keep its identity.
        addReference(nodeId);
      }
      nextNodeId = Math.max(nextNodeId, nodeId + 1);
      getTagPage(nodeId)[(int) (nodeId % PAGE_SIZE)] = (byte) tag;
    }

    @Override
    public void addKeyList(long nodeId, KeyTable keys) {
      if (keys.isShared()) {
        keyLists.add(keys);
      }
    }

    @Override
    public KeyTable resolveReference(long nodeId, int number, int startOffset, int endOffset) {
      return keyLists.get(number - 1);
    }
  }
}

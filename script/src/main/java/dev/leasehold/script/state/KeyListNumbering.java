package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * One hypothesis about the key lists that the numbers in a delta stand for. The lists have
 * positions from 1. Today a number is a position. Version 0.1.0 gave no number to the list of a
 * private {@link KeyTable}, and no version refers to such a list.
 */
final class KeyListNumbering implements DeltaScanner.Visitor {
  final List<Reference> references = new ArrayList<>();

  private final StateTree tree;
  private final boolean skipsPrivateLists;
  private final IntUnaryOperator chooser;
  private final List<KeyList> lists = new ArrayList<>();
  private final Set<Long> changedNodeIds = new HashSet<>();
  private final TreeMap<Integer, Integer> positionsByNumber = new TreeMap<>(Map.of(0, 0));

  /**
   * The number between the two offsets gives the object {@code nodeId} the list at {@code
   * position}.
   */
  record Reference(long nodeId, int startOffset, int endOffset, int position, KeyTable keys) {}

  /** The counts bound the number of private lists up to and including this one. */
  private record KeyList(long nodeId, KeyTable keys, int minPrivateCount, int maxPrivateCount) {}

  /**
   * Begins a hypothesis about the next delta of {@code tree}.
   *
   * @param chooser returns an index below its argument, where several positions are possible
   */
  KeyListNumbering(StateTree tree, boolean skipsPrivateLists, IntUnaryOperator chooser) {
    this.tree = tree;
    this.skipsPrivateLists = skipsPrivateLists;
    this.chooser = chooser;
    lists.add(new KeyList(0, KeyTable.create(new String[0]), 0, 0));
  }

  /**
   * A new object's table is shared. A saved one's is private if the transaction added or deleted a
   * key, which is certain only if the keys differ in the end.
   */
  @Override
  public void addKeyList(long nodeId, KeyTable keys) {
    if (keys.isShared()) {
      KeyList previous = lists.getLast();
      lists.add(
          new KeyList(
              nodeId,
              keys,
              previous.minPrivateCount() + (changesKeys(nodeId, keys) ? 1 : 0),
              previous.maxPrivateCount() + (nodeId < tree.nextNodeId ? 1 : 0)));
    }
  }

  /** Throws a {@link DecodingException} if the hypothesis has no list for {@code number}. */
  @Override
  public KeyTable resolveReference(long nodeId, int number, int startOffset, int endOffset) {
    Integer knownPosition = positionsByNumber.get(number);
    int[] positions =
        (knownPosition == null
                ? IntStream.range(number, lists.size())
                    .filter(position -> isConsistent(number, position))
                : IntStream.of(knownPosition))
            .filter(position -> !changesKeys(nodeId, lists.get(position).keys()))
            .toArray();
    if (positions.length == 0) {
      throw new DecodingException("No key list can have the number " + number);
    }
    int position = positions[positions.length == 1 ? 0 : chooser.applyAsInt(positions.length)];
    positionsByNumber.put(number, position);
    KeyTable keys = lists.get(position).keys();
    references.add(new Reference(nodeId, startOffset, endOffset, position, keys));
    return keys;
  }

  /**
   * Records a removed node that the transaction has changed. A delta can name it after its list.
   */
  @Override
  public void addChangedNode(long nodeId) {
    changedNodeIds.add(nodeId);
  }

  /**
   * Returns whether, in the whole delta, changed objects account for all lists without a number.
   */
  boolean skipsOnlyChangedObjects() {
    int previousNumber = 0;
    int previousPosition = 0;
    for (Map.Entry<Integer, Integer> entry : positionsByNumber.tailMap(1).entrySet()) {
      long unchangedCount =
          lists.subList(previousPosition + 1, entry.getValue()).stream()
              .filter(list -> !changedNodeIds.contains(list.nodeId()))
              .count();
      if (unchangedCount >= entry.getKey() - previousNumber) {
        return false;
      }
      previousNumber = entry.getKey();
      previousPosition = entry.getValue();
    }
    return true;
  }

  private boolean isConsistent(int number, int position) {
    if (lists.get(position).minPrivateCount() > lists.get(position - 1).minPrivateCount()) {
      return false;
    }
    if (!skipsPrivateLists) {
      return position == number;
    }
    Map.Entry<Integer, Integer> assumed = Map.entry(number, position);
    Map.Entry<Integer, Integer> next = positionsByNumber.higherEntry(number);
    return explainsGap(requireNonNull(positionsByNumber.lowerEntry(number)), assumed)
        && (next == null || explainsGap(assumed, next));
  }

  /** Returns whether private lists between two positions can account for their numbers. */
  private boolean explainsGap(
      Map.Entry<Integer, Integer> first, Map.Entry<Integer, Integer> second) {
    int skippedCount = (second.getValue() - first.getValue()) - (second.getKey() - first.getKey());
    KeyList start = lists.get(first.getValue());
    KeyList end = lists.get(second.getValue() - 1);
    return skippedCount >= Math.max(0, end.minPrivateCount() - start.minPrivateCount())
        && skippedCount <= end.maxPrivateCount() - start.maxPrivateCount();
  }

  private boolean changesKeys(long nodeId, KeyTable keys) {
    return requireNonNull(tree.nodesById).get(nodeId) instanceof ObjectNode saved
        && !saved.getKeys().equals(keys);
  }
}

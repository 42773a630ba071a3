package dev.leasehold.script.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The objects of one tree whose keys a {@link KeyListRepair} could not determine. */
final class AmbiguousKeys {
  private static final int MAX_DESCRIBED_COUNT = 10;

  private final Map<Long, Set<List<String>>> candidatesByNodeId = new LinkedHashMap<>();
  private List<Node> nodes = List.of();

  void addCandidate(long nodeId, KeyTable keys) {
    candidatesByNodeId
        .computeIfAbsent(nodeId, _ -> new LinkedHashSet<>())
        .add(IntStream.range(0, keys.getSlotCount()).mapToObj(keys::getKey).toList());
  }

  void resolveNodes(Long2ObjectMap<Node> nodesById) {
    nodes =
        candidatesByNodeId.keySet().stream()
            .mapToLong(id -> id)
            .filter(nodesById::containsKey)
            .mapToObj(nodesById::get)
            .toList();
  }

  /** Returns null if none of the objects is in the state any more. */
  @Nullable String describeAttachedNodes() {
    String description =
        nodes.stream()
            .filter(Node::isAttached)
            .limit(MAX_DESCRIBED_COUNT)
            .map(
                node ->
                    InvalidValueException.formatPath(node.findPath())
                        + " may have the keys "
                        + candidatesByNodeId.get(node.id))
            .collect(Collectors.joining("; "));
    return description.isEmpty()
        ? null
        : "has state whose keys Leasehold 0.1.0 may have saved wrongly ("
            + description
            + "); inspect it, and save the right state with 'object edit'";
  }
}

package dev.leasehold.script.state;

import java.util.Map;
import java.util.Set;

/**
 * What a read-only step has read of the state. The step depends on the keys or length of each node,
 * on every element of an array or byte array, and on the values of the listed keys.
 */
public record StateReads(Map<Node, Set<String>> keysByNode) {
  /** Returns the number of nodes and keys. */
  public int countEntries() {
    return keysByNode.values().stream().mapToInt(keys -> 1 + keys.size()).sum();
  }
}

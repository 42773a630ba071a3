package dev.leasehold.script.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names a container by the keys that lead to it from the state. */
@SuppressWarnings("ReferenceEquality") // Nodes have identity.
public final class KeyPaths {
  private KeyPaths() {}

  /**
   * Returns null if {@code node} is not in the saved state, or is below an array, whose indexes can
   * shift. Searches each ancestor linearly.
   */
  public static @Nullable List<String> findKeys(Node node) {
    List<String> keys = new ArrayList<>();
    Node current = node;
    for (; current.parent != null; current = current.parent) {
      Node child = current;
      int earlierCount = keys.size();
      current.parent.visitEntries(
          (key, _, value) -> {
            if (value == child && key != null) {
              keys.add(key);
            }
            return value;
          });
      if (keys.size() != earlierCount + 1) {
        return null;
      }
    }
    return current.id == Node.ROOT_ID ? keys.reversed() : null;
  }

  /** Returns the container whose only key is the first of each result of {@link #findKeys}. */
  public static Node createRoot(Object state) {
    return new ObjectNode(new String[] {"state"}, new Object[] {state});
  }
}

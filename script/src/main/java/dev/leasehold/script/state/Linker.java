package dev.leasehold.script.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Updates parent pointers and sizes at the end of a transaction, and checks that the state is still
 * a tree within its limits. Moving or removing an unchanged subtree costs only the depth of the
 * tree.
 */
final class Linker {
  private record SavedLinks(
      Node node,
      long id,
      @Nullable Node parent,
      boolean stale,
      long byteSize,
      short height,
      @Nullable SavedLinks previous) {}

  private @Nullable SavedLinks undoLog;

  static void checkDepth(int depth) {
    if (depth > StateTree.MAX_DEPTH) {
      throw new InvalidValueException(
          "is nested more than " + StateTree.MAX_DEPTH + " levels deep");
    }
  }

  void saveLinks(Node node) {
    undoLog =
        new SavedLinks(node, node.id, node.parent, node.stale, node.byteSize, node.height, undoLog);
  }

  /** Visits the stale ones of the nodes whose links the transaction has changed. */
  void forEachStaleNode(Consumer<Node> action) {
    for (SavedLinks links = undoLog; links != null; links = links.previous) {
      if (links.node.stale) {
        action.accept(links.node);
      }
    }
  }

  void undo() {
    for (; undoLog != null; undoLog = undoLog.previous) {
      Node node = undoLog.node;
      node.id = undoLog.id;
      node.parent = undoLog.parent;
      node.stale = undoLog.stale;
      node.byteSize = undoLog.byteSize;
      node.height = undoLog.height;
    }
  }

  /** All removals come first, so that a container may move in one transaction. */
  void linkChanges(List<Change> changes) {
    for (Change change : changes) {
      if (change.removedChildren != null) {
        for (Node child : change.removedChildren) {
          if (child.parent == change.getNode()) {
            saveLinks(child);
            child.parent = null;
            updateAncestors(change.getNode(), -child.byteSize, 0);
          }
        }
      }
    }
    // A changed node that is detached at this point is linked in full if it is attached again.
    for (Change change : changes) {
      if (!change.getNode().isAttached()) {
        markStale(change.getNode());
        change.addedChildren = null;
        change.sizeDifference = 0;
      }
    }
    for (Change change : changes) {
      if (change.sizeDifference != 0) {
        updateAncestors(change.getNode(), change.sizeDifference, 0);
      }
      if (change.addedChildren != null) {
        attachChildren(change.getNode(), change.addedChildren);
      }
    }
  }

  private void attachChildren(Node parent, List<Node> children) {
    int depth = 0;
    for (Node ancestor = parent; ancestor != null; ancestor = ancestor.parent) {
      depth++;
    }
    for (Node child : children) {
      attachChild(parent, child, depth);
      updateAncestors(parent, child.byteSize, child.height + 1);
    }
  }

  private void attachChild(Node parent, Node child, int depth) {
    if (child.parent != null) {
      if (child.isAttached()) {
        throw createDuplicateError(parent, child);
      }
      markStale(child.parent);
    }
    saveLinks(child);
    child.parent = parent;
    if (!child.stale && depth + child.height > StateTree.MAX_DEPTH) {
      recomputeHeight(child);
    }
    try {
      checkDepth(child.stale ? depth : depth + child.height);
    } catch (InvalidValueException error) {
      throw error.prependPath(child.findPath());
    }
    if (child.stale) {
      relinkNode(child, depth);
    }
  }

  private void relinkNode(Node node, int depth) {
    node.stale = false;
    node.height = 0;
    node.byteSize = node instanceof BytesNode bytes ? bytes.size() : 0;
    node.forEachChild(
        child -> {
          if (child.parent == node) {
            saveLinks(child);
            child.parent = null;
          }
        });
    node.visitEntries(
        (key, index, value) -> {
          node.byteSize += Node.measureEntry(key, value);
          if (value instanceof Node child) {
            attachChild(node, child, depth + 1);
            node.byteSize += child.byteSize;
            node.height = (short) Math.max(node.height, child.height + 1);
          }
          return value;
        });
  }

  private void recomputeHeight(Node node) {
    saveLinks(node);
    node.height = 0;
    node.forEachChild(
        child -> {
          recomputeHeight(child);
          node.height = (short) Math.max(node.height, child.height + 1);
        });
  }

  private void markStale(Node first) {
    for (Node node = first; node != null && !node.stale; node = node.parent) {
      saveLinks(node);
      node.stale = true;
    }
  }

  private void updateAncestors(Node first, long sizeDifference, int firstHeight) {
    int height = firstHeight;
    for (Node node = first; node != null; node = node.parent) {
      saveLinks(node);
      node.byteSize += sizeDifference;
      node.height = (short) Math.max(node.height, height++);
    }
  }

  private static InvalidValueException createDuplicateError(Node parent, Node child) {
    List<String> entries = new ArrayList<>();
    parent.visitEntries(
        (key, index, value) -> {
          if (value == child) {
            entries.add(InvalidValueException.formatEntry(key, index));
          }
          return value;
        });
    return new InvalidValueException(
            "is the same container as "
                + InvalidValueException.formatPath(child.findPath())
                + "; a container can be saved at only one path, so copy it with structuredClone")
        .prependPath(parent.findPath() + entries.getLast());
  }
}

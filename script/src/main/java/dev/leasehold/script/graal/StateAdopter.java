package dev.leasehold.script.graal;

import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.StateTree;
import org.jspecify.annotations.Nullable;

/**
 * Takes one value into the state, at the moment when a script stores it
 * (journal/decisions/scripts/script-semantics.md). Each plain object or array in it becomes the
 * view of a new node, so every reference to it stays live. A constant is copied instead.
 *
 * <p>What cannot be saved is left as it is: the script may still remove or repair it, and otherwise
 * {@link StateImporter} fails the turn with its path.
 */
final class StateAdopter implements Node.EntryVisitor {
  /** A constant can contain itself. {@link StateImporter} limits the remainder by its size. */
  private static final int MAX_COPY_COUNT = 1 << 20;

  private final ViewTable views;
  private int depth;
  private int copyCount;

  StateAdopter(ViewTable views) {
    this.views = views;
  }

  /** Returns the node for {@code object}, or {@code object} if it has none. */
  Object adoptContainer(JSObject stored) {
    JSObject object = VolatileCopy.resolveProxy(stored);
    NodeView view = NodeView.findView(object);
    if (view != null && view.node.isReadOnlyCopy) {
      return VolatileCopy.createWritableNode(view.node);
    } else if (view != null) {
      if (view.isLocal() && depth <= StateTree.MAX_DEPTH) {
        view.setLocal(false);
        adoptEntries(view.node);
      }
      return view.node;
    } else if (depth > StateTree.MAX_DEPTH || copyCount > MAX_COPY_COUNT) {
      return object;
    }
    Realm realm = views.factory.realm;
    Execution.checkStopped(realm);
    Node node;
    try {
      node = PlainContainers.createNode(realm, object);
    } catch (InvalidValueException _) {
      return object;
    }
    if (PlainContainers.isConstant(realm, object)) {
      copyCount++;
    } else {
      views.bindOriginal(object, node);
    }
    adoptEntries(node);
    return node;
  }

  private void adoptEntries(Node node) {
    depth++;
    node.visitEntries(this);
    depth--;
  }

  @Override
  public @Nullable Object visit(@Nullable String key, int index, @Nullable Object value) {
    return value instanceof JSObject object ? adoptContainer(object) : value;
  }
}

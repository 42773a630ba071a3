package dev.leasehold.script.graal;

import static dev.leasehold.script.Prefetch.loadHeader;
import static java.util.Objects.requireNonNull;

import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import dev.leasehold.script.Prefetch;
import dev.leasehold.script.state.Constant;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.Transaction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The views that one handler has obtained. A node has one view per handler, so {@code ===} works,
 * also across {@code await}. Nodes do not refer to their views, so a finished handler leaves
 * nothing in memory.
 */
public final class ViewTable {
  private static final NodeView[] NO_VIEWS = {};

  final ViewFactory factory;
  private NodeView[] views = NO_VIEWS;
  private int viewCount;
  private @Nullable Transaction transaction;
  private @Nullable String readOnlyScope;
  private boolean isVolatileWritable;
  private AdoptedObject.@Nullable Lookup latestLookup;

  public ViewTable(ViewFactory factory) {
    this.factory = factory;
  }

  /**
   * Begins a step. {@code scope}, such as "a query", names the code that may not change the state.
   */
  public void beginStep(Transaction stepTransaction, @Nullable String scope) {
    transaction = stepTransaction;
    readOnlyScope = scope;
    for (int index = 0; index < viewCount; index++) {
      views[index].node.viewIndex = index;
      views[index].refresh();
    }
  }

  /** Exempts the volatile state from the scope of this handler's only step. */
  public void allowVolatileWrites() {
    isVolatileWritable = true;
  }

  /** Completes the step's changes to nodes. Called once, before the transaction is prepared. */
  public void flush() {
    applyPendingWrite();
    for (int index = 0; index < viewCount; index++) {
      try {
        views[index].flush();
      } catch (InvalidValueException error) {
        throw error.prependPath(views[index].node.findPath());
      }
    }
  }

  /** Returns whether the step has written to the saved state so far. */
  public boolean hasWrites() {
    applyPendingWrite();
    for (int index = 0; index < viewCount; index++) {
      if (views[index] instanceof RecordView view && view.hasKeyChanges() && view.node.isSaved()) {
        return true;
      }
    }
    return requireNonNull(transaction).hasWrites();
  }

  /** Lists every node that the handler can refer to. */
  public List<Node> listNodes() {
    return Arrays.stream(views, 0, viewCount).map(view -> view.node).toList();
  }

  /** See {@link Prefetch}. */
  public long prefetchFirstView() {
    return viewCount == 0 ? 0 : loadHeader(views[0].node);
  }

  public void endStep() {
    transaction = null;
    latestLookup = null;
    for (int index = 0; factory.realm.hasMutableModules && index < viewCount; index++) {
      views[index].revoke();
    }
  }

  /** Throws if another handler uses one of these views, which a mutable module may have kept. */
  void requireRunning() {
    if (transaction == null) {
      throw createForeignAccessError();
    }
  }

  static RuntimeException createForeignAccessError() {
    return Values.createTypeError(
        "A module has kept this value from the state of another handler; cache or store a structuredClone of it");
  }

  void setLatestLookup(AdoptedObject.Lookup lookup) {
    latestLookup = lookup;
  }

  /** Must precede each use of an {@link AdoptedObject}'s node. */
  void applyPendingWrite() {
    AdoptedObject.Lookup lookup = latestLookup;
    if (lookup != null) {
      latestLookup = null;
      lookup.applyWrite();
    }
  }

  /** Returns the entry for a script value that is being stored. See {@link StateAdopter}. */
  public Object adoptValue(Object value) {
    return value instanceof JSObject object && !factory.realm.isLegacy
        ? new StateAdopter(this).adoptContainer(object)
        : value;
  }

  void bindOriginal(JSObject original, Node node) {
    addView(factory.convertOriginal(original, node, this));
  }

  Object createSortedMap() {
    NodeView view = addView(factory.createView(new SortedMapNode(), this));
    view.setLocal(true);
    return view;
  }

  /** Converts the value of an entry; null, for an absent entry, becomes {@code undefined}. */
  public Object toScriptValue(@Nullable Object value) {
    if (value instanceof Node node) {
      NodeView view = findView(node);
      return (view != null ? view : addView(factory.createView(node, this))).scriptObject;
    } else if (value instanceof String text) {
      return Values.fromString(text);
    } else if (value == Constant.NULL) {
      return Null.instance;
    }
    return (value == null || value == Constant.UNDEFINED) ? Undefined.instance : value;
  }

  @Nullable NodeView findView(Node node) {
    return (node.viewIndex < viewCount && views[node.viewIndex].node == node)
        ? views[node.viewIndex]
        : null;
  }

  private NodeView addView(NodeView view) {
    if (viewCount == views.length) {
      views = Arrays.copyOf(views, Math.max(4, viewCount * 2));
    }
    view.node.viewIndex = viewCount;
    views[viewCount++] = view;
    return view;
  }

  /** Returns the transaction for a write to {@code node}, or throws if the step may not write. */
  Transaction getTransaction(Node node) {
    if (node.isReadOnlyCopy && !node.isSaved()) {
      throw VolatileCopy.createWriteError();
    } else if (readOnlyScope != null
        && node.isSaved()
        && !(isVolatileWritable && node.isVolatile())) {
      throw Values.createTypeError(
          new InvalidValueException("is read-only in " + readOnlyScope)
              .prependPath(node.findPath())
              .getMessage());
    }
    return requireNonNull(transaction);
  }
}

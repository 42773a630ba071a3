package dev.leasehold.script.view;

import dev.leasehold.script.state.Node;
import dev.leasehold.script.state.StateTree;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What the engine reports about a running view, besides its reads of the state. */
public final class ViewRecording {
  /** The containers of the state in the result, in the order of their placeholders. */
  public final List<Node> resultNodes = new ArrayList<>();

  final List<BooleanSupplier> hostChecks = new ArrayList<>(0);
  boolean hasRun;
  boolean hasReadCaller;
  boolean hasReadSample;

  boolean hasReadVolatile;

  private final Consumer<StateTree> observeTree;

  /** {@code observeTree} gets the volatile state before the view's first read of it. */
  ViewRecording(Consumer<StateTree> observeTree) {
    this.observeTree = observeTree;
  }

  public void markVolatileRead(StateTree tree) {
    if (!hasReadVolatile) {
      hasReadVolatile = true;
      observeTree.accept(tree);
    }
  }

  public void markRun() {
    hasRun = true;
  }

  public void markCallerRead() {
    hasReadCaller = true;
  }

  /** Records a read of the time, a random value, the version or the tick. */
  public void markSampleRead() {
    hasReadSample = true;
  }

  /** Records a read of the ledger or the sessions. {@code isUnchanged} repeats it. */
  public void addHostRead(BooleanSupplier isUnchanged) {
    hostChecks.add(isUnchanged);
  }
}

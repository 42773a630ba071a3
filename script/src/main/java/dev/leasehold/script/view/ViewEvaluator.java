package dev.leasehold.script.view;

import dev.leasehold.script.StepResult;
import dev.leasehold.script.state.ChangeJournal;
import dev.leasehold.script.state.StateReads;
import dev.leasehold.script.state.StateTree;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the views of one object, and tells which evaluations later commits have outdated. It
 * observes the state from its creation until {@link #close}.
 */
public final class ViewEvaluator implements AutoCloseable {
  private final StateTree tree;
  private final Consumer<@Nullable ViewRecording> installRecording;
  private final StateMirror mirror = new StateMirror();
  private final ChangeJournal journal = new ChangeJournal(mirror::invalidateCopies);

  /** Null until a view has read the volatile state. */
  private @Nullable StateTree volatileTree;

  /** Those that were resolved since {@link #forgetChanges}. */
  private Map<ViewTemplate, ViewTemplate> templates = new HashMap<>();

  /** {@code installRecording} makes the object's steps report to a recording, or to none. */
  public ViewEvaluator(StateTree tree, Consumer<@Nullable ViewRecording> installRecording) {
    this.tree = tree;
    this.installRecording = installRecording;
    tree.setJournal(journal);
  }

  /** Records {@code runView}, which must run one view of the object as a query. */
  public ViewEvaluation evaluateView(Supplier<StepResult> runView) {
    StateReads reads = new StateReads();
    ViewRecording recording =
        new ViewRecording(
            readTree -> {
              volatileTree = readTree;
              readTree.setJournal(journal);
              reads.includeTree(readTree);
            });
    reads.includeTree(tree);
    installRecording.accept(recording);
    try {
      return new ViewEvaluation(runView.get(), reads, recording);
    } finally {
      installRecording.accept(null);
      reads.endStep();
    }
  }

  /**
   * Returns whether a change since {@link #forgetChanges} has touched what {@code evaluation} read.
   * The host of its step must be answering for this object.
   */
  public boolean isOutdated(ViewEvaluation evaluation) {
    return evaluation.isAffectedBy(journal);
  }

  /** Call it once every evaluation in use has passed {@link #isOutdated}. */
  public void forgetChanges() {
    journal.clear();
    mirror.removeCollectedCopies();
    templates = new HashMap<>();
  }

  /**
   * Returns the current value of a successful {@code evaluation} that is not outdated. Evaluations
   * with equal results get the same instance.
   *
   * @throws ViewTooLargeException if the value exceeds its limit
   */
  public ViewValue getValue(ViewEvaluation evaluation) {
    return evaluation.internTemplate(templates).resolveValue(mirror);
  }

  /** Estimates the heap of the copies of the state that {@link #getValue} has made. */
  public long estimateCopyBytes() {
    return mirror.estimateHeapBytes();
  }

  @Override
  public void close() {
    tree.setJournal(null);
    if (volatileTree != null) {
      volatileTree.setJournal(null);
    }
  }
}

package dev.leasehold.script.view;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.state.ChangeJournal;
import dev.leasehold.script.state.StateReads;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a view's function, and what it depends on. */
public final class ViewEvaluation {
  private static final int BASE_HEAP_BYTES = 512;
  private static final int HEAP_BYTES_PER_READ = 64;

  /** Covers the text and the containers that are parsed from it. */
  private static final int HEAP_BYTES_PER_JSON_BYTE = 8;

  private final @Nullable Failure failure;
  private final StateReads reads;
  private final List<BooleanSupplier> hostChecks;
  private final boolean hasReadSample;
  private final boolean isShareable;
  private @Nullable ViewTemplate template;

  ViewEvaluation(StepResult result, StateReads reads, ViewRecording recording) {
    this.reads = reads;
    failure = result.failure();
    template =
        failure != null
            ? null
            : new ViewTemplate(requireNonNull(result.result()), recording.resultNodes);
    hasReadSample = recording.hasReadSample;
    hostChecks = hasReadSample ? List.of() : recording.hostChecks;
    // A function that did not start may have been refused to this caller alone.
    isShareable = recording.hasRun && !recording.hasReadCaller;
  }

  /** Returns the refusal or error, or null if the function has returned a value. */
  public @Nullable Failure getFailure() {
    return failure;
  }

  /** Returns whether the outcome holds for every caller. */
  public boolean isShareable() {
    return isShareable;
  }

  public long estimateHeapBytes() {
    return BASE_HEAP_BYTES
        + (long) HEAP_BYTES_PER_READ * (reads.countEntries() + hostChecks.size())
        + (template == null ? 0 : (long) HEAP_BYTES_PER_JSON_BYTE * template.getByteCount());
  }

  boolean isAffectedBy(ChangeJournal journal) {
    if (hasReadSample || journal.affects(reads)) {
      return true;
    }
    for (BooleanSupplier isUnchanged : hostChecks) {
      if (!isUnchanged.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /** Adopts an equal template from {@code templates}, or adds its own. */
  ViewTemplate internTemplate(Map<ViewTemplate, ViewTemplate> templates) {
    template = templates.computeIfAbsent(requireNonNull(template), own -> own);
    return template;
  }
}

package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Holds what an activation sends past its shard until the activation's earlier records are
 * committed, so that no output reveals a write that may be lost.
 *
 * <p>A shard revokes the lease of a record that it rejects before it acknowledges the record's
 * batch. After a reconnect the acknowledgement comes first, so the gate then trusts only that of a
 * further record.
 */
final class CommitGate {
  /** Signals and frames stop while this much is held. */
  private static final int MAX_HELD_BYTES = 4 << 20;

  /** What passes the gate. */
  sealed interface Output {
    int getByteCount();
  }

  /** A call of {@code ctx.signal}. */
  record SignalOutput(Signal.Addressed addressed) implements Output {
    @Override
    public int getByteCount() {
      return addressed.signal().estimateHeapBytes();
    }
  }

  /** An update for the gateway of {@code route}. */
  record UpdateOutput(DirectRoute route, DirectMessage.Update update) implements Output {
    @Override
    public int getByteCount() {
      return update.message().length;
    }
  }

  /** Outputs that may show the record {@code recordVersion}. */
  private record Group(long recordVersion, List<Output> outputs) {}

  private final Activation activation;
  private final ArrayDeque<Group> groups = new ArrayDeque<>(2);

  /** Those since the latest {@link #observeRecords}, whose turn may not have its record yet. */
  private List<Output> newOutputs = new ArrayList<>(0);

  private long heldBytes;
  private long observedVersion = -1;
  private long committedVersion = -1;
  private int observedLinkNumber;
  private boolean needsRecord;

  /** {@code hasPendingRecord} says whether the running turn will write a record. */
  CommitGate(Activation activation, boolean hasPendingRecord) {
    this.activation = activation;
    observedLinkNumber = hasPendingRecord ? activation.registration.getLinkNumber() : -1;
  }

  void holdOutput(Output output) {
    newOutputs.add(output);
    heldBytes += output.getByteCount();
  }

  /**
   * Makes the next outputs wait for a new record. Its commit proves, without a clock, that no later
   * owner had answered a call before now.
   */
  void requestRecord() {
    needsRecord = true;
  }

  boolean isFull() {
    return heldBytes > MAX_HELD_BYTES;
  }

  /**
   * Follows each visit of the activation, outside any turn.
   *
   * @param onCommit is called later, when {@link #releaseOutputs} and this method have work
   */
  void observeRecords(TurnGroup records, Runnable onCommit) {
    ShardRegistration registration = activation.registration;
    int linkNumber = registration.getLinkNumber();
    needsRecord |=
        linkNumber != observedLinkNumber && committedVersion < activation.getRecordVersion();
    observedLinkNumber = linkNumber;
    if (needsRecord) {
      needsRecord = false;
      records.writeHeaderRecord(activation);
    }
    long version = activation.getRecordVersion();
    if (!newOutputs.isEmpty()) {
      groups.addLast(new Group(version, newOutputs));
      newOutputs = new ArrayList<>(0);
    }
    if (version == observedVersion) {
      return;
    }
    observedVersion = version;
    if (registration.isCommitted(registration.getLatestBatchNumber())) {
      committedVersion = version;
      return;
    }
    registration.awaitCommit(
        () -> {
          if (registration.getLinkNumber() == linkNumber) {
            committedVersion = Math.max(committedVersion, version);
          }
          if (!groups.isEmpty() && !activation.isDiscarded()) {
            onCommit.run();
          }
        });
  }

  /** Passes on the outputs whose records are committed, in order. */
  void releaseOutputs(Consumer<Output> receiver) {
    while (!groups.isEmpty() && groups.getFirst().recordVersion() <= committedVersion) {
      for (Output output : groups.removeFirst().outputs()) {
        heldBytes -= output.getByteCount();
        receiver.accept(output);
      }
    }
  }

  List<Signal.Addressed> listSignals() {
    return Stream.concat(
            groups.stream().flatMap(group -> group.outputs().stream()), newOutputs.stream())
        .filter(SignalOutput.class::isInstance)
        .map(output -> ((SignalOutput) output).addressed())
        .toList();
  }
}

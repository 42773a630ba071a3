package dev.leasehold.store.shard;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges commands into log entries. One entry is in flight at a time, and the next holds whatever
 * accumulated meanwhile, so entries grow with the load.
 */
final class Proposer extends LeaderTerm.BufferedOutput {
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  private final LeaderTerm term;
  private final ArrayDeque<Proposal> pending = new ArrayDeque<>();
  private List<Runnable> confirmations = new ArrayList<>();
  private @Nullable ProposedEntry inFlight;
  private boolean isConfirming;

  private record Proposal(Command command, Consumer<ShardResponse> callback) {}

  private record ProposedEntry(
      byte[] bytes, List<Proposal> proposals, List<Runnable> confirmations) {}

  Proposer(LeaderTerm term) {
    this.term = term;
  }

  void propose(Command command) {
    propose(command, _ -> {});
  }

  /**
   * Runs {@code callback} directly after {@code command} is applied, or never if the term ends
   * first.
   */
  void propose(Command command, Consumer<ShardResponse> callback) {
    pending.add(new Proposal(command, callback));
    term.requestFlush(this);
  }

  /**
   * Runs {@code callback} once a quorum has confirmed this leader after now. Under load, the next
   * entry's commit is that confirmation.
   */
  void confirmLeadership(Runnable callback) {
    confirmations.add(callback);
    term.requestFlush(this);
  }

  /** Applies the entry in flight without decoding it again. */
  void applyProposal(byte[] entry, CommandApplier applier) {
    ProposedEntry proposed = inFlight;
    if (proposed == null || !Arrays.equals(proposed.bytes(), entry)) {
      throw new IllegalStateException(
          "The leader of shard " + term.context.shardId() + " did not propose the committed entry");
    }
    inFlight = null;
    for (Proposal proposal : proposed.proposals()) {
      proposal.callback().accept(applier.applyCommand(proposal.command()));
    }
    proposed.confirmations().forEach(Runnable::run);
    term.requestFlush(this);
  }

  @Override
  void flush() {
    if (inFlight != null) {
      return;
    }
    if (!pending.isEmpty()) {
      proposeEntry();
    } else if (!confirmations.isEmpty() && !isConfirming) {
      isConfirming = true;
      List<Runnable> callbacks = takeConfirmations();
      term.log.confirmLeadership(
          term.bindToTerm(
              () -> {
                isConfirming = false;
                callbacks.forEach(Runnable::run);
                term.requestFlush(this);
              }));
    }
  }

  private void proposeEntry() {
    List<Proposal> proposals = new ArrayList<>();
    List<Command> commands = new ArrayList<>();
    int byteCount = 0;
    while (!pending.isEmpty() && byteCount < MAX_ENTRY_BYTES) {
      Proposal proposal = pending.remove();
      proposals.add(proposal);
      commands.add(proposal.command());
      byteCount += estimateBytes(proposal.command());
    }
    ByteWriter output = new ByteWriter(byteCount);
    Command.Entry.CODEC.write(output, new Command.Entry(Command.Entry.FORMAT_VERSION, commands));
    inFlight = new ProposedEntry(output.toByteArray(), proposals, takeConfirmations());
    term.log.propose(inFlight.bytes());
  }

  private List<Runnable> takeConfirmations() {
    List<Runnable> taken = confirmations;
    confirmations = new ArrayList<>();
    return taken;
  }

  private static int estimateBytes(Command command) {
    return 64
        + switch (command) {
          case Command.Batch batch -> batch.records().length;
          case Command.Import imported ->
              imported.objects().stream().mapToInt(object -> 64 + object.data().length).sum();
          default -> 0;
        };
  }
}

package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.CommandApplier;
import dev.leasehold.transport.Pacer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Merges commands into log entries. Each entry holds whatever accumulated since the previous one,
 * so entries grow with the load.
 */
final class Proposer extends LeaderTerm.BufferedOutput {
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  /**
   * One entry can be replicated while the previous one is applied. Set the property to 1 where the
   * nodes outnumber the cores that they share: that halves the latency of calls there, but with
   * spare cores it makes a call wait for the previous commit. See
   * journal/cold-cluster-on-two-cores.md.
   */
  private static final int MAX_ENTRIES_IN_FLIGHT =
      Integer.getInteger("leasehold.maxEntriesInFlight", 2);

  /**
   * The least time between two entries of a busy shard. An entry costs a sync and about ten thread
   * wake-ups on each replica, and a frame to every worker, whatever its size. See
   * journal/commit-pacing.md.
   */
  private static final long ROUND_INTERVAL_NANOS = 2_000_000;

  /**
   * A shard that was idle may start this many rounds at once, so a lone chain of calls never waits.
   */
  private static final int BURST_ROUND_COUNT = 16;

  private final LeaderTerm term;
  private final Pacer rounds;
  private final ArrayDeque<Proposal> pending = new ArrayDeque<>();
  private List<Runnable> confirmations = new ArrayList<>();
  private final ArrayDeque<ProposedEntry> inFlight = new ArrayDeque<>();
  private long committedCount;
  private long commitNanos;
  private boolean isConfirming;
  private boolean isWaiting;

  private record Proposal(Command command, Consumer<ShardResponse> callback) {}

  private record ProposedEntry(
      byte[] bytes, List<Proposal> proposals, List<Runnable> confirmations, long startNanos) {}

  Proposer(LeaderTerm term) {
    this.term = term;
    rounds = new Pacer(ROUND_INTERVAL_NANOS, BURST_ROUND_COUNT, term.loop.getNanoTime());
  }

  long getCommittedCount() {
    return committedCount;
  }

  /** Returns the total time from the proposal of entries to the start of their application. */
  long getCommitNanos() {
    return commitNanos;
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
    ProposedEntry proposed = inFlight.poll();
    if (proposed == null || !Arrays.equals(proposed.bytes(), entry)) {
      throw new IllegalStateException(
          "The leader of shard " + term.context.shardId() + " did not propose the committed entry");
    }
    committedCount++;
    commitNanos += term.loop.getNanoTime() - proposed.startNanos();
    for (Proposal proposal : proposed.proposals()) {
      proposal.callback().accept(applier.applyCommand(proposal.command()));
    }
    proposed.confirmations().forEach(Runnable::run);
    term.requestFlush(this);
  }

  @Override
  void flush() {
    boolean hasWork = !pending.isEmpty() || (!confirmations.isEmpty() && !isConfirming);
    if (inFlight.size() >= MAX_ENTRIES_IN_FLIGHT || isWaiting || !hasWork || !tryStartRound()) {
      return;
    }
    if (!pending.isEmpty()) {
      proposeEntry();
    } else {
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

  /** Returns false, and flushes again later, if the shard has used up its rounds. */
  private boolean tryStartRound() {
    long now = term.loop.getNanoTime();
    long delayNanos = rounds.getDelayNanos(now);
    if (delayNanos > 0) {
      isWaiting = true;
      term.schedule(
          delayNanos,
          () -> {
            isWaiting = false;
            rounds.recordWait(pending.size() + confirmations.size(), term.loop.getNanoTime());
            flush();
          });
      return false;
    }
    rounds.setIntervalNanos(
        (long) (ROUND_INTERVAL_NANOS * Math.max(1, term.loop.getPacingFactor())));
    rounds.countBatch(now);
    return true;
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
    byte[] entry =
        Command.Entry.CODEC.encode(new Command.Entry(Command.Entry.FORMAT_VERSION, commands));
    inFlight.add(new ProposedEntry(entry, proposals, takeConfirmations(), term.loop.getNanoTime()));
    term.log.propose(entry);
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
          case Command.ResentBatch resent -> resent.batch().records().length;
          case Command.ImportRuntimeRecords imported -> imported.estimateBytes();
          case Command.ReserveIds reserve -> 64 * reserve.objectIds().size();
          case Command.Import imported ->
              imported.objects().stream().mapToInt(object -> 64 + object.data().length).sum();
          default -> 0;
        };
  }
}

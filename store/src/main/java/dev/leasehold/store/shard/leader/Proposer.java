package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.CommandApplier;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.transport.DurationSum;
import dev.leasehold.transport.Pacer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges commands into log entries. Each entry holds whatever accumulated since the previous one,
 * so entries grow with the load.
 */
final class Proposer extends LeaderTerm.BufferedOutput {
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  /**
   * Covers a sync and a round trip of several milliseconds. Set the property to 1 where the nodes
   * outnumber the cores that they share: that halves the latency of calls there, but with spare
   * cores it makes a call wait for the previous commit. See journal/cold-cluster-on-two-cores.md.
   */
  private static final int MAX_ENTRIES_IN_FLIGHT =
      Integer.getInteger("leasehold.maxEntriesInFlight", 8);

  /**
   * The least time between two entries of a busy shard. An entry costs a sync and about ten thread
   * wake-ups on each replica, whatever its size, and a chain of calls waits for only one.
   */
  private static final long ROUND_INTERVAL_NANOS = 1_500_000;

  /** A shard that was idle may start this many rounds at once, so a lone call never waits. */
  private static final int BURST_ROUND_COUNT = 16;

  /** From the proposal of an entry to the start of its application. */
  final DurationSum commitTimes = new DurationSum();

  private final LeaderTerm term;
  private final Pacer rounds;
  private final ArrayDeque<Proposal> pending = new ArrayDeque<>();
  private final ArrayDeque<ProposedEntry> inFlight = new ArrayDeque<>();
  private List<Runnable> confirmations = new ArrayList<>();
  private @Nullable EarlyDelivery delivery;
  private boolean isConfirming;
  private boolean isWaiting;

  private record Proposal(Command command, Consumer<ShardResponse> callback) {}

  private record ProposedEntry(
      AtomicReference<byte[]> bytes,
      List<Proposal> proposals,
      List<Runnable> confirmations,
      long startNanos) {}

  Proposer(LeaderTerm term) {
    this.term = term;
    rounds = new Pacer(ROUND_INTERVAL_NANOS, BURST_ROUND_COUNT, term.loop.getNanoTime());
  }

  /** Must precede the first proposal. */
  void start(EarlyDelivery earlyDelivery) {
    delivery = earlyDelivery;
  }

  /** Streams the messages of uncommitted commands that were routed early, in log order. */
  Stream<InboxMessage> streamUncommittedMessages() {
    return delivery == null ? Stream.empty() : delivery.streamUncommittedMessages();
  }

  void propose(Command command) {
    propose(command, _ -> {});
  }

  void propose(Command command, Consumer<ShardResponse> callback) {
    propose(term.prepareCommand(command), callback);
  }

  /**
   * Runs {@code callback} directly after the command is applied, or never if the term ends first.
   */
  void propose(PreparedCommand prepared, Consumer<ShardResponse> callback) {
    pending.add(new Proposal(prepared.command, callback));
    requireNonNull(delivery).addProposal(prepared);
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

  /** Applies the oldest entry in flight without decoding it again. */
  void applyProposal(byte[] entry, CommandApplier applier) {
    ProposedEntry proposed = inFlight.poll();
    if (proposed == null || !Arrays.equals(proposed.bytes().get(), entry)) {
      throw new IllegalStateException(
          "The leader of shard " + term.context.shardId() + " did not propose the committed entry");
    }
    commitTimes.add(term.loop.getNanoTime() - proposed.startNanos());
    for (Proposal proposal : proposed.proposals()) {
      proposal.callback().accept(requireNonNull(delivery).applyOldest(applier));
    }
    proposed.confirmations().forEach(Runnable::run);
    term.requestFlush(this);
  }

  @Override
  void flush() {
    requireNonNull(delivery).routeProposals();
    term.frames.flush();
    boolean hasWork = !pending.isEmpty() || (!confirmations.isEmpty() && !isConfirming);
    if (inFlight.size() >= MAX_ENTRIES_IN_FLIGHT || !hasWork || !tryStartRound()) {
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
    if (delayNanos <= 0) {

      rounds.countBatch(now);
    } else if (!isWaiting) {
      isWaiting = true;
      term.schedule(
          delayNanos,
          () -> {
            isWaiting = false;
            if (!pending.isEmpty() || !confirmations.isEmpty()) {
              rounds.recordWait(pending.size() + confirmations.size(), term.loop.getNanoTime());
            }
            flush();
          });
    }
    return delayNanos <= 0;
  }

  private void proposeEntry() {
    List<Proposal> proposals = new ArrayList<>();
    List<Command> commands = new ArrayList<>();
    long byteCount = 0;
    while (!pending.isEmpty() && byteCount < MAX_ENTRY_BYTES) {
      Proposal proposal = pending.remove();
      proposals.add(proposal);
      commands.add(proposal.command());
      byteCount += estimateBytes(proposal.command());
    }
    AtomicReference<byte[]> bytes = new AtomicReference<>(StorageKeys.EMPTY);
    inFlight.add(new ProposedEntry(bytes, proposals, takeConfirmations(), term.loop.getNanoTime()));
    Command.Entry entry = new Command.Entry(Command.Entry.FORMAT_VERSION, commands);
    term.log.proposeLater(
        () -> bytes.updateAndGet(_ -> Command.Entry.CODEC.encode(entry)), byteCount);
  }

  private List<Runnable> takeConfirmations() {
    List<Runnable> taken = confirmations;
    confirmations = new ArrayList<>();
    return taken;
  }

  private static long estimateBytes(Command command) {
    return 64L
        + switch (command) {
          case Command.Batch batch -> batch.records().length;
          case Command.Receive receive ->
              receive.envelopes().stream().mapToLong(Outbox::estimateBytes).sum();
          case Command.ImportRuntimeRecords imported -> imported.estimateBytes();
          case Command.ReserveIds reserve -> 64L * reserve.objectIds().size();
          case Command.Import imported ->
              imported.objects().stream().mapToInt(object -> 64 + object.data().length).sum();
          default -> 0;
        };
  }
}

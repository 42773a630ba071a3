package dev.leasehold.store.migration;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.CommandApplier;
import dev.leasehold.store.shard.state.MessageBatch;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardObserver;
import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StateEditor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies the log entries that precede the end of a shard's upgrade. Each has the effect that it
 * had in the release that logged it, so replicas agree wherever their checkpoints and logs end.
 */
final class LegacyEntries {
  /** Of the upgrade's own entries. Releases wrote 1 to 3. */
  private static final int UPGRADE_FORMAT_VERSION = 4;

  /** Other shards may have received the sends of earlier entries as chunks of their own. */
  private static final int FIRST_CHUNKED_FORMAT_VERSION = 3;

  private static final Set<Integer> LEGACY_TAGS =
      Arrays.stream(LegacyCommand.class.getPermittedSubclasses())
          .map(type -> type.getAnnotation(Tag.class).value())
          .collect(Collectors.toUnmodifiableSet());
  private static final Codec<Command> COMMAND_CODEC = Codec.of(Command.class);

  /** No object has the tick number before it, so the record is rejected. */
  private static final TurnInput UNAVAILABLE_INPUT = new TurnInput.Tick(-1);

  private static final int NO_LOCAL_SHARD = -1;

  private final ShardState state;
  private final StateEditor editor;
  private final CommandApplier applier;
  private final ShardRouting routing;

  /** Indexed by source shard; empty after the upgrade. */
  private List<ConsumedSet> consumedSets;

  LegacyEntries(ShardState state, int shardId, List<ConsumedSet> consumedSets) {
    this.state = state;
    this.consumedSets = consumedSets;
    editor = new StateEditor(state);
    applier = new CommandApplier(state, ShardObserver.NONE);
    routing = new ShardRouting(state.getShardMap(), shardId);
  }

  static boolean isLegacyEntry(byte[] entry) {
    int formatVersion = new ByteReader(entry).readInt();
    return formatVersion >= 1 && formatVersion <= UPGRADE_FORMAT_VERSION;
  }

  static byte[] encodeEntry(List<LegacyCommand> commands) {
    ByteWriter output = new ByteWriter();
    output.writeInt(UPGRADE_FORMAT_VERSION);
    output.writeInt(commands.size());
    commands.forEach(command -> LegacyCommand.CODEC.write(output, command));
    return output.toByteArray();
  }

  List<ConsumedSet> getConsumedSets() {
    return consumedSets;
  }

  /** Decodes {@code entry} on any thread, and returns the task that applies it. */
  Runnable prepareEntry(byte[] entry) {
    ByteReader input = new ByteReader(entry);
    int formatVersion = input.readInt();
    List<Runnable> steps = new ArrayList<>();
    List<PreparedCommand> commands = new ArrayList<>();
    for (int count = input.readLength(); count > 0; ) {
      if (LEGACY_TAGS.contains(input.peekByte())) {
        LegacyCommand command = LegacyCommand.CODEC.read(input);
        steps.add(() -> applyLegacyCommand(command));
        count--;
        continue;
      }
      // The applier prefetches the memory of consecutive commands together.
      List<PreparedCommand> group = new ArrayList<>();
      for (; count > 0 && !LEGACY_TAGS.contains(input.peekByte()); count--) {
        Command command = COMMAND_CODEC.read(input);
        group.add(
            command instanceof Command.Batch batch
                ? editor.prepareWithConsecutiveIds(batch, routing)
                : state.prepareCommand(command, routing.localShardId()));
      }
      commands.addAll(group);
      steps.add(() -> applier.applyCommands(group, _ -> {}));
    }
    return () -> {
      if (consumedSets.isEmpty()) {
        throw new IllegalStateException(
            "A log entry of format version " + formatVersion + " follows the upgrade");
      }
      editor.setSingleSendChunks(formatVersion < FIRST_CHUNKED_FORMAT_VERSION);
      steps.forEach(Runnable::run);
      editor.setSingleSendChunks(false);
      applier.finishEntry(commands);
    };
  }

  private void applyLegacyCommand(LegacyCommand command) {
    switch (command) {
      case LegacyCommand.Version1Batch batch -> applyVersion1Batch(batch, /* isResent= */ false, 0);
      case LegacyCommand.Version1ResentBatch resent ->
          applyVersion1Batch(resent.batch(), /* isResent= */ true, resent.settingsVersion());
      case LegacyCommand.TrimOutbox trim ->
          applyCommand(
              new Command.TrimOutbox(
                  trim.targetShardId(), ConsumedSet.findFirstMissing(trim.consumed())));
      case LegacyCommand.Version2Receive receive ->
          receiveChunks(
              new LegacyCommand.Receive(
                  receive.sourceShardId(),
                  receive.envelopes().stream().map(Version2Envelope::toChunk).toList(),
                  /* skipsGaps= */ false));
      case LegacyCommand.Receive receive -> receiveChunks(receive);
      case LegacyCommand.ReserveIds(List<String> objectIds, boolean isReserved) -> {
        if (isReserved) {
          objectIds.forEach(editor::clearUnusedFeed);
        }
        applyCommand(new Command.ReserveIds(objectIds, isReserved));
      }
      case LegacyCommand.RecordDataLoss loss ->
          applyCommand(new Command.SkipSequences(loss.timeMillis()));
      case LegacyCommand.SaveCalls save -> save.calls().forEach(editor::saveCall);
      case LegacyCommand.FinishUpgrade finish -> {
        editor.replaceRunningCallKeys(CallKey::normalize);
        editor.setShardMap(finish.shardMap());
        consumedSets = List.of();
      }
    }
  }

  private void applyCommand(Command command) {
    applier.applyCommands(List.of(state.prepareCommand(command, routing.localShardId())), _ -> {});
  }

  private void receiveChunks(LegacyCommand.Receive receive) {
    int sourceShardId = receive.sourceShardId();
    ConsumedSet consumed = consumedSets.get(sourceShardId);
    for (MessageBatch chunk :
        state.prepareCommand(
                new Command.Receive(sourceShardId, receive.chunks()), routing.localShardId())
            .messages) {
      if (receive.skipsGaps()) {
        consumed.raiseEnd(chunk.batchNumber);
      }
      for (int index = 0; index < chunk.size(); index++) {
        if (consumed.canAdd(chunk.batchNumber + index)) {
          consumed.add(chunk.batchNumber + index);
          editor.addMessage(chunk, index);
        }
      }
    }
    editor.setReceivedEnd(sourceShardId, consumed.getEnd());
  }

  /** Applies each record as a batch of its own, to learn whether it has consumed its message. */
  private void applyVersion1Batch(
      LegacyCommand.Version1Batch batch, boolean isResent, long settingsVersion) {
    List<Version1Record> records = new ArrayList<>();
    try {
      for (ByteReader input = new ByteReader(batch.records()); input.hasRemaining(); ) {
        records.add(Version1Record.CODEC.read(input));
      }
    } catch (DecodingException _) {
      applyCommand(new Command.Expire(batch.registrationId()));
      return;
    }
    Registration registration = state.registrations.get(batch.registrationId());
    if (registration != null && batch.batchNumber() != registration.getLastBatchNumber() + 1) {
      return;
    }
    ShardRouting outboxRouting = new ShardRouting(routing.shardMap(), NO_LOCAL_SHARD);
    for (Version1Record record : records) {
      setLastBatchNumber(registration, batch.batchNumber() - 1);
      long rejectedCount = state.getRejectedRecordCount();
      var single =
          new Command.Batch(
              batch.registrationId(),
              batch.batchNumber(),
              isResent,
              settingsVersion,
              TurnRecord.CODEC.encode(record.toRecord(convertInput(record.input()))));
      applier.applyCommands(
          List.of(editor.prepareWithConsecutiveIds(single, outboxRouting)), _ -> {});
      if (state.getRejectedRecordCount() == rejectedCount
          && record.input()
              instanceof Version1Record.ChannelPosition(int sourceShardId, long sequence)) {
        consumedSets.get(sourceShardId).add(sequence);
        editor.setReceivedEnd(sourceShardId, consumedSets.get(sourceShardId).getEnd());
      }
    }
    setLastBatchNumber(registration, batch.batchNumber());
  }

  private void setLastBatchNumber(@Nullable Registration registration, long batchNumber) {
    if (registration != null) {
      editor.setLastBatchNumber(registration, batchNumber);
    }
  }

  private TurnInput convertInput(Version1Record.Input input) {
    return switch (input) {
      case Version1Record.None _ -> TurnInput.NONE;
      case Version1Record.Tick tick -> new TurnInput.Tick(tick.tickNumber());
      case Version1Record.Call call -> new TurnInput.Call(call.key(), call.digest());
      case Version1Record.ChannelPosition(int sourceShardId, long sequence) ->
          sourceShardId >= 0
                  && sourceShardId < consumedSets.size()
                  && consumedSets.get(sourceShardId).canAdd(sequence)
              ? TurnInput.NONE
              : UNAVAILABLE_INPUT;
    };
  }
}

package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A command with its content parsed. Preparation reads no state, so the leader does it on the
 * socket threads. An instance is applied once.
 */
public final class PreparedCommand {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparedCommand.class);
  private static final int NO_LOCAL_SHARD = -1;

  public final Command command;
  public final List<ParsedRecord> records;

  /** The messages to this shard, if all of the command is accepted. */
  public final List<InboxMessage> messages;

  private PreparedCommand(
      Command command, List<ParsedRecord> records, List<InboxMessage> messages) {
    this.command = command;
    this.records = records;
    this.messages = messages;
  }

  public static PreparedCommand prepare(Command command, int shardId, int shardCount) {
    return switch (command) {
      case Command.Batch batch -> prepareBatch(batch, shardId, shardCount);
      case Command.Receive receive -> prepareReceive(receive);
      case Command.Version1Batch batch -> prepareVersion1(batch, false, 0, shardCount);
      case Command.Version1ResentBatch resent ->
          prepareVersion1(resent.batch(), true, resent.settingsVersion(), shardCount);
      default -> new PreparedCommand(command, List.of(), List.of());
    };
  }

  private static PreparedCommand prepareVersion1(
      Command.Version1Batch batch, boolean isResent, long settingsVersion, int shardCount) {
    return prepareBatch(
        new Command.Batch(
            batch.registrationId(),
            batch.batchNumber(),
            isResent,
            settingsVersion,
            batch.records()),
        NO_LOCAL_SHARD,
        shardCount);
  }

  private static PreparedCommand prepareBatch(Command.Batch batch, int shardId, int shardCount) {
    BatchParser parser = new BatchParser(batch, shardId, shardCount);
    try {
      return new PreparedCommand(batch, parser.readRecords(), parser.messages);
    } catch (DecodingException error) {
      LOGGER.error(
          "Expiring registration {}: batch {} is malformed",
          batch.registrationId(),
          batch.batchNumber(),
          error);
      return new PreparedCommand(new Command.Expire(batch.registrationId()), List.of(), List.of());
    }
  }

  private static PreparedCommand prepareReceive(Command.Receive receive) {
    List<InboxMessage> messages = new ArrayList<>();
    for (ChannelMessage.Envelope envelope : receive.envelopes()) {
      byte[] content = envelope.encodeContent();
      for (int index = 0; index < envelope.targets().size(); index++) {
        messages.add(
            new InboxMessage(
                new TurnInput.MessageId(receive.sourceShardId(), envelope.firstSequence(), index),
                ObjectKey.of(envelope.targets().get(index)),
                content,
                0));
      }
    }
    return new PreparedCommand(receive, List.of(), messages);
  }
}

package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the records of one batch, and numbers their messages to this shard. */
final class BatchParser {
  final ByteReader input;
  final List<InboxMessage> messages = new ArrayList<>();
  private final Command.Batch batch;
  private final int localShardId;
  private final int shardCount;
  private final List<ObjectKey> targets = new ArrayList<>();

  /** Messages to shards other than {@code localShardId} go to outboxes. */
  BatchParser(Command.Batch batch, int localShardId, int shardCount) {
    this.batch = batch;
    this.localShardId = localShardId;
    this.shardCount = shardCount;
    input = new ByteReader(batch.records());
  }

  List<ParsedRecord> readRecords() {
    List<ParsedRecord> records = new ArrayList<>();
    while (input.hasRemaining()) {
      records.add(new ParsedRecord(this));
    }
    return records;
  }

  ObjectKey readKey() {
    int length = input.readLength();
    input.skipBytes(length);
    return ObjectKey.read(batch.records(), input.getPosition() - length, length);
  }

  /** Reads one send of {@code record}, whose encoded ID lies between the two offsets. */
  void readMessage(ParsedRecord record, int idOffset, int idEnd) {
    targets.clear();
    for (int count = input.readLength(); count > 0; count--) {
      targets.add(readKey());
    }
    int idLength = idEnd - idOffset;
    int payloadLength = input.readLength();
    byte[] content = new byte[idLength + payloadLength];
    System.arraycopy(batch.records(), idOffset, content, 0, idLength);
    System.arraycopy(batch.records(), input.getPosition(), content, idLength, payloadLength);
    input.skipBytes(payloadLength);
    int contentIndex = messages.size();
    Map<Integer, List<String>> remoteTargets = null;
    for (int index = 0; index < targets.size(); index++) {
      ObjectKey target = targets.get(index);
      int shardId = shardCount == 1 ? 0 : ObjectIds.getShardId(target.toObjectId(), shardCount);
      if (shardId == localShardId) {
        var id =
            new TurnInput.MessageId(
                batch.registrationId() + Frame.MAX_SHARD_COUNT,
                batch.batchNumber(),
                messages.size());
        messages.add(new InboxMessage(id, target, content, contentIndex));
      } else {
        remoteTargets = remoteTargets == null ? new TreeMap<>() : remoteTargets;
        remoteTargets.computeIfAbsent(shardId, _ -> new ArrayList<>(1)).add(target.toObjectId());
      }
    }
    if (remoteTargets != null) {
      byte[] payload = Arrays.copyOfRange(content, idLength, content.length);
      remoteTargets.forEach(
          (shardId, objectIds) ->
              record
                  .getExtras()
                  .remoteMessages
                  .add(
                      new ParsedRecord.RemoteMessage(
                          shardId, record.toObjectId(), objectIds, payload)));
    }
  }
}

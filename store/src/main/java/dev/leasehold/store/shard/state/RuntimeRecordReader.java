package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallIdPeriod;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayList;
import java.util.List;

/** Reads one page of the {@link RuntimeRecord}s of a checkpoint. */
public final class RuntimeRecordReader {
  private static final byte[] OMITTED_HANDLER_REPLY =
      ObjectReply.CODEC.encode(
          new ObjectReply.Failure(
                  ErrorCode.SCRIPT_ERROR,
                  "The handler was suspended during an export with --omit-open-work, and did not finish")
              .withAfterSuspension(true));

  private final List<RuntimeRecord> records = new ArrayList<>();
  private byte[] lastKey = StorageKeys.EMPTY;
  private long scannedBytes;

  private RuntimeRecordReader() {}

  /** Reads the records of the objects that {@code routing} keeps local. */
  public static ShardResponse.RuntimeRecordPage readPage(
      StorageView view, ShardRouting routing, byte[] afterKey, int pageBytes) {
    RuntimeRecordReader reader = new RuntimeRecordReader();
    List<CallIdPeriod> expiredPeriods = List.of();
    if (afterKey.length == 0) {
      CallTable.Row calls = ShardMetadata.readFrom(view, routing.shardMap()).calls();
      expiredPeriods = calls.listExpiredPeriods();
      calls
          .runningDigests()
          .forEach((call, digest) -> reader.addCall(call, digest, OMITTED_HANDLER_REPLY));
    }
    view.scan(
        afterKey.length == 0
            ? StorageKeys.getFirstKey(StorageKeys.CALL)
            : StorageKeys.getSuccessor(afterKey),
        StorageKeys.getEndKey(StorageKeys.HEADER),
        (key, value) -> {
          reader.addEntry(key, value);
          return reader.scannedBytes < pageBytes;
        });
    reader.records.removeIf(record -> !routing.isLocal(record.objectId()));
    return new ShardResponse.RuntimeRecordPage(reader.records, reader.lastKey, expiredPeriods);
  }

  private void addEntry(byte[] key, byte[] value) {
    lastKey = key;
    scannedBytes += key.length + value.length;
    switch (key[0]) {
      case StorageKeys.CALL -> {
        CallTable.SavedCall saved = CallTable.SavedCall.CODEC.decode(value);
        CallIdentity call = CallIdentity.fromStorageKey(key);
        // Another timestamp marks the second copy of a late reply, whose ID has expired.
        if (call.getTimestampMillis() == StorageKeys.decodeTimedKeyTime(key)) {
          addCall(call, saved.digest(), requireNonNull(saved.reply()));
        }
      }
      case StorageKeys.DEAD_LETTER ->
          records.add(
              new RuntimeRecord.DeadLetter(
                  StorageKeys.decodeNumberedKeyId(key),
                  StorageKeys.decodeNumberedKeyNumber(key),
                  value));
      case StorageKeys.HEADER -> addHeader(StoredObject.Row.CODEC.decode(value).header());
      default -> throw new IllegalStateException("Unknown storage key prefix " + key[0]);
    }
  }

  private void addCall(CallIdentity call, long digest, byte[] reply) {
    if (!ImportOrigins.isOrigin(call.key())) {
      records.add(new RuntimeRecord.UsedCallId(call.objectId(), call.key(), digest, reply));
    }
  }

  private void addHeader(ObjectHeader header) {
    if (header.eventCount() > 0) {
      records.add(new RuntimeRecord.EventCount(header.objectId(), header.eventCount()));
    }
    if (header.quarantine() != null) {
      records.add(new RuntimeRecord.QuarantinedId(header.objectId(), header.quarantine()));
    }
    if ((header.flags() & ObjectFlags.DESTROYED) != 0) {
      records.add(new RuntimeRecord.DestroyedId(header.objectId()));
    }
  }
}

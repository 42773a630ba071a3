package dev.leasehold.benchmark.mesh;

import dev.leasehold.benchmark.load.ReferenceClock;
import dev.leasehold.benchmark.workload.Peers;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Records when this partition's accesses to shared objects begin and end, and sends that to the
 * {@link HistoryChecker} of each object. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // All generators of a run have the same version.
final class AccessHistory {
  /** The ID of an observation that no access of this partition has caused, such as an event. */
  static final int NO_ACCESS_ID = 0;

  enum Kind {
    READ_BEGIN,
    WRITE_BEGIN,
    OBSERVATION,
    ACKNOWLEDGEMENT,
    WITHDRAWAL
  }

  /**
   * The begin or end of an access. Its time is on the coordinator's clock: the earliest possible
   * one for a begin, and the latest for an end. An error of a clock therefore makes accesses
   * overlap, and never puts them in a wrong order.
   */
  record Event(long timeNanos, Kind kind, int objectIndex, int accessId, long count) {}

  /** {@code endNanos} is no later than any event of the sender's later batches. */
  record Batch(long endNanos, List<Event> events) {
    static Batch decode(byte[] message) {
      var input = new ByteReader(message);
      long endNanos = input.readLong();
      long minStartNanos = input.readLong();
      long maxStartNanos = input.readLong();
      List<Event> events = new ArrayList<>();
      while (input.hasRemaining()) {
        Kind kind = KINDS[input.readByte()];
        boolean isBegin = kind == Kind.READ_BEGIN || kind == Kind.WRITE_BEGIN;
        long timeNanos = (isBegin ? minStartNanos : maxStartNanos) + input.readLong();
        events.add(new Event(timeNanos, kind, input.readInt(), input.readInt(), input.readLong()));
      }
      return new Batch(endNanos, events);
    }
  }

  private static final Kind[] KINDS = Kind.values();

  private final Peers peers;
  private final LongSupplier nanoClock;
  private final List<Buffer> buffersByPartition;

  AccessHistory(Peers peers, LongSupplier nanoClock) {
    this.peers = peers;
    this.nanoClock = nanoClock;
    buffersByPartition = Stream.generate(Buffer::new).limit(peers.getPartition().count()).toList();
  }

  /** Returns the ID of the access. */
  int recordBegin(int objectIndex, boolean isWrite) {
    return getBuffer(objectIndex)
        .addBegin(isWrite ? Kind.WRITE_BEGIN : Kind.READ_BEGIN, objectIndex);
  }

  void recordEnd(Kind kind, int objectIndex, int accessId, long count) {
    getBuffer(objectIndex).addEvent(kind, objectIndex, accessId, count);
  }

  /** Sends a batch to every partition, even an empty one. One thread at a time may call this. */
  void flushBatches(boolean isLast) {
    for (int index = 0; index < buffersByPartition.size(); index++) {
      peers.sendMessage(index, buffersByPartition.get(index).takeBatch(isLast));
    }
  }

  private Buffer getBuffer(int objectIndex) {
    return buffersByPartition.get(
        MeshLayout.getCheckingPartition(objectIndex, buffersByPartition.size()));
  }

  /** Reads the clock under its lock, so that no event is older than the end of an earlier batch. */
  private final class Buffer {
    private final ByteWriter events = new ByteWriter();
    private long startNanos = nanoClock.getAsLong();
    private int lastAccessId = NO_ACCESS_ID;

    synchronized int addBegin(Kind kind, int objectIndex) {
      lastAccessId = lastAccessId % Integer.MAX_VALUE + 1;
      addEvent(kind, objectIndex, lastAccessId, 0);
      return lastAccessId;
    }

    synchronized void addEvent(Kind kind, int objectIndex, int accessId, long count) {
      events.writeByte(kind.ordinal());
      events.writeLong(nanoClock.getAsLong() - startNanos);
      events.writeInt(objectIndex);
      events.writeInt(accessId);
      events.writeLong(count);
    }

    synchronized byte[] takeBatch(boolean isLast) {
      long endNanos = nanoClock.getAsLong();
      ReferenceClock.Offset offset = peers.getClock().computeOffset(startNanos, endNanos);
      var batch = new ByteWriter();
      batch.writeLong(isLast ? Long.MAX_VALUE : endNanos + offset.minNanos());
      batch.writeLong(startNanos + offset.minNanos());
      batch.writeLong(startNanos + offset.maxNanos());
      batch.writeRaw(events.getBuffer(), 0, events.size());
      events.truncate(0);
      startNanos = endNanos;
      return batch.toByteArray();
    }
  }
}

package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.Segments;
import dev.leasehold.protocol.shard.LogPosition;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.script.HeapGuard;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The committed log of one object, as far as this executor has read and decoded it. It has no
 * {@link dev.leasehold.script.ScriptHost} and no lease, so it can publish nothing.
 *
 * <p>It is <b>open</b> while a tail can be appended. A <b>sealed</b> copy decodes in less memory,
 * but must be read again if the log grows.
 */
final class ObjectCopy {
  private final String objectId;
  private final ArrayDeque<byte[]> encoded = new ArrayDeque<>(0);

  /** The header at the replica that sent the latest part, or null before the first. */
  private @Nullable ObjectHeader header;

  private long logLength;
  private @Nullable ObjectLog decoded;
  private @Nullable RuntimeException failure;
  private boolean isSealed;
  private boolean isStateDecoded;

  ObjectCopy(String objectId) {
    this.objectId = objectId;
  }

  @Nullable ObjectHeader getHeader() {
    return header;
  }

  long getLogLength() {
    return logLength;
  }

  /** Returns the version to which a tail can be appended, or 0 if the whole log is needed. */
  long getBaseVersion() {
    return header == null || isSealed || failure != null || !exists(header) ? 0 : header.version();
  }

  /** Returns whether the copy has all of the log up to {@code position}, and possibly more. */
  boolean hasReached(LogPosition position) {
    return header != null && (header.version() > position.version() || hasSameLog(position));
  }

  /**
   * Returns whether this is the log of {@code grant}. An import can change the log of an absent
   * object without a new version, but not while it is leased.
   */
  boolean isGrantedLog(WorkerMessage.GrantedObject grant) {
    return header != null
        && (exists(header)
            ? hasSameLog(grant.toLogPosition())
            : (header.epoch() == grant.header().epoch()
                && header.version() == grant.header().version()));
  }

  /** A record can have no data, as a release usually has none. */
  private boolean hasSameLog(LogPosition position) {
    long version = requireNonNull(header).version();
    return version == position.version()
        || (position.extendsVersion(version) && logLength == position.logLength());
  }

  private static boolean exists(ObjectHeader header) {
    return (header.flags() & ObjectFlags.EXISTS) != 0;
  }

  /** {@code part} is the whole log if this copy is new, and otherwise the tail after it. */
  void addPart(ReplicaMessage.LogPart part) {
    header = part.image().header();
    logLength += part.image().countLogBytes();
    encoded.addAll(part.image().log());
    isStateDecoded &= part.image().log().isEmpty();
  }

  boolean isStateDecoded() {
    return isStateDecoded;
  }

  /** Returns whether a failure may have been caused by leaving the copy open. */
  boolean hasFailedWhileOpen() {
    return failure != null && !isSealed;
  }

  /** Returns null before {@link #decodeState}, and after a failure. */
  @Nullable ObjectLog findDecodedLog() {
    return decoded;
  }

  long estimateHeapBytes() {
    return decoded == null || !encoded.isEmpty()
        ? Math.max(logLength, decoded == null ? 0 : decoded.estimateHeapBytes())
        : decoded.estimateHeapBytes();
  }

  /** Does all decoding that needs no script engine. Callable from any one thread at a time. */
  void decodeState(HeapGuard guard, boolean isFinal) {
    isStateDecoded = true;
    parseParts(guard, isFinal);
    try {
      if (decoded != null) {
        decoded.getScript().decodeState();
      }
    } catch (HeapGuard.FullHeapException error) {
      setFailure(error);
    } catch (RuntimeException _) {
      // The activation repeats the failure, and quarantines the object.
    }
  }

  /** Seals the copy and returns its log, or throws why that cannot be decoded. */
  ObjectLog takeLog(HeapGuard guard) {
    parseParts(guard, /* isFinal= */ true);
    if (decoded == null) {
      throw requireNonNull(failure);
    }
    return decoded;
  }

  private void parseParts(HeapGuard guard, boolean isFinal) {
    if (failure != null) {
      return;
    }
    isSealed |= isFinal;
    ObjectLog log = decoded == null ? ObjectLog.createEmpty(objectId) : decoded;
    decoded = log;
    try {
      if (!encoded.isEmpty()) {
        log.appendLog(objectId, Segments.drainQueue(encoded), guard);
      }
      if (isSealed) {
        log.getScript().endLoad();
      }
    } catch (RuntimeException error) {
      setFailure(error);
    }
  }

  private void setFailure(RuntimeException error) {
    failure = error;
    decoded = null;
    encoded.clear();
  }
}

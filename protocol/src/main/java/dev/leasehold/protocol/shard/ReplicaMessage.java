package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/**
 * Messages between an executor and any replica of a shard, outside links. A replica answers from
 * the committed state that it has applied, and ends every request with a {@link Logs} message whose
 * {@code isLast} is set or with a {@link Refusal}, unless the connection closes.
 */
public sealed interface ReplicaMessage extends Message {
  /**
   * Asks for the log of an object whose header has reached {@code minEpoch} and {@code minVersion}.
   *
   * @param byteCount the expected size of the answer
   * @param baseVersion if positive, the executor has the log up to this version, which has {@code
   *     baseLength} bytes
   */
  record LogRequest(
      String objectId,
      long minEpoch,
      long minVersion,
      long byteCount,
      long baseVersion,
      long baseLength) {
    /** Returns false for a late answer to an earlier request. */
    public boolean isAnsweredBy(LogPart part) {
      return isReachedBy(part.image().header().epoch(), part.image().header().version())
          && (part.baseVersion() == 0 || part.baseVersion() == baseVersion);
    }

    public boolean isReachedBy(long epoch, long version) {
      return epoch >= minEpoch && version >= minVersion;
    }
  }

  /** The part of a log that follows {@code baseVersion}, or the whole log if that is 0. */
  record LogPart(ObjectImage image, long baseVersion) {}

  @Tag(90)
  record ReadLogs(long requestId, List<LogRequest> logs) implements ReplicaMessage {}

  /** A leading element of the first log in the request's next {@link Logs}. Keeps frames small. */
  @Tag(91)
  record LogPrefix(long requestId, byte[] segment) implements ReplicaMessage {}

  @Tag(92)
  record Logs(long requestId, List<LogPart> parts, boolean isLast) implements ReplicaMessage {}

  /** The node has no replica of the shard, or that replica is behind or has failed. */
  @Tag(93)
  record Refusal(long requestId) implements ReplicaMessage {}
}

package dev.leasehold.protocol.shard;

/**
 * The end of an object's log at {@code version}.
 *
 * @param startVersion the log has only grown since this version: no snapshot has cut it. A replica
 *     that has not seen the latest cut reports a later version
 */
public record LogPosition(String objectId, long version, long logLength, long startVersion) {
  /** Returns whether the object's log at {@code earlierVersion} is a prefix of this one. */
  public boolean extendsVersion(long earlierVersion) {
    return earlierVersion >= startVersion && earlierVersion <= version;
  }
}

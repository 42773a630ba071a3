package dev.leasehold.protocol.shard;

/**
 * The bits of {@link TurnRecord#flags}. Each record restates the status bits; the other bits are
 * actions.
 */
public final class ObjectFlags {
  /** Status: the object was created and not destroyed. */
  public static final int EXISTS = 1;

  /** Status: the object ticks, so the shard keeps it owned. */
  public static final int TICKING = 1 << 1;

  /**
   * Status: a handler is suspended, or an exchange or hook is open. The shard keeps the object
   * owned, and the world is not idle.
   */
  public static final int OPEN_WORK = 1 << 2;

  /** Action: this record's data is the beginning of a snapshot. */
  public static final int BEGIN_SNAPSHOT = 1 << 3;

  /**
   * Action: drop the object log before the latest {@link #BEGIN_SNAPSHOT}, which must be of this
   * epoch and may be in this record.
   */
  public static final int END_SNAPSHOT = 1 << 4;

  /** Action: end the lease. The shard keeps unconsumed inputs for the next owner. */
  public static final int RELEASE = 1 << 5;

  /** Action: keep the failure count, which a record without this bit resets to 0. */
  public static final int RECOVERING = 1 << 6;

  /** Status: the object was destroyed; only {@code object restore} uses its ID again. */
  public static final int DESTROYED = 1 << 7;

  /** Status: the owner is about to run a suspect input in isolation. */
  public static final int PROBING = 1 << 8;

  /** Set by the shard alone: an import will create the object, which gets no owner until then. */
  public static final int IMPORT_RESERVED = 1 << 9;

  /** Status: the object runs no script, because the active release cannot migrate its state. */
  public static final int MIGRATION_FAILED = 1 << 10;

  /** Set by the shard alone: an import will give the object items, so it must not be destroyed. */
  public static final int HOLDER_RESERVED = 1 << 12;

  /** Status: a feed that has had no entry, and so does not count toward the limit of queues. */
  public static final int UNUSED_FEED = 1 << 13;

  /** Status: a session has a connection, but the wake time is that of another timer. */
  public static final int CONNECTED = 1 << 14;

  /** Status: an edit changed the {@code stateVersion}, so the header's release may have another. */
  public static final int VERSION_EDITED = 1 << 15;

  /** Set by an import alone, and never cleared: it has created the object. */
  public static final int IMPORTED = 1 << 11;

  /** Set by the shard alone: it stores index keys for the object. */
  public static final int INDEXED = 1 << 16;

  public static final int STATUS_MASK =
      CONNECTED
          | EXISTS
          | TICKING
          | OPEN_WORK
          | DESTROYED
          | PROBING
          | MIGRATION_FAILED
          | UNUSED_FEED
          | VERSION_EDITED;

  private ObjectFlags() {}
}

package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an executor does about the delivery {@link #deliveryId} without writing a record. */
public sealed interface UnloggedOutput {
  long deliveryId();

  long epoch();

  /**
   * A null {@code reply} rejects the delivery. No client gets a reply before {@code version} is
   * committed under {@code epoch}. A call that is answered this way leaves its ID unused.
   */
  @Tag(0)
  record Answer(long deliveryId, long epoch, long version, byte @Nullable [] reply)
      implements UnloggedOutput {}

  /** An unlogged query calls {@code target}; see {@link Delivery.QueryMessage}. */
  @Tag(1)
  record QueryCall(long deliveryId, long epoch, long version, String target, byte[] content)
      implements UnloggedOutput {}

  /** An unlogged query cannot continue. The client's query must run again as a logged handler. */
  @Tag(2)
  record LoggedRerun(long deliveryId, long epoch) implements UnloggedOutput {}

  /**
   * The next encoded {@code ViewMessage} of each {@link Delivery.Watch} in {@code watchIds}. No
   * client gets it before {@code version} is committed under {@code epoch}.
   */
  @Tag(155)
  record ViewUpdate(String objectId, long epoch, long version, List<Long> watchIds, byte[] message)
      implements UnloggedOutput {
    /** Returns 0, which no delivery has. */
    @Override
    public long deliveryId() {
      return 0;
    }
  }
}

package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;

/** What a watch receives. Each owner of the object begins with a {@link Snapshot}. */
public sealed interface ViewMessage {
  Codec<ViewMessage> CODEC = Codec.of(ViewMessage.class);

  /** {@code value} is the view at the object's {@code version}, as UTF-8 JSON. */
  @Tag(0)
  record Snapshot(long version, byte[] value) implements ViewMessage {}

  /** {@code operations} is a JSON Patch (RFC 6902) from the watch's previous value. */
  @Tag(1)
  record Patch(long version, byte[] operations) implements ViewMessage {}

  /** The last message of a watch. */
  @Tag(2)
  record End(ObjectReply.Failure failure) implements ViewMessage {}
}

package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;

/** The payload of an event from {@code ctx.emit}; {@code data} is UTF-8 JSON. */
public record ObjectEvent(String name, byte[] data) {
  public static final Codec<ObjectEvent> CODEC = Codec.of(ObjectEvent.class);
}

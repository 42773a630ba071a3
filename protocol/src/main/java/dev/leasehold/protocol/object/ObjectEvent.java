package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import java.util.List;

/**
 * The payload of an event from {@code ctx.emit}; {@code data} is UTF-8 JSON. A revocation travels
 * as an event too, which orders it among the others.
 *
 * @param guardRelease the release whose {@code playerAccess} and {@code canSubscribe} must have
 *     allowed a player that receives the event; 0 if the object's type allows every player
 * @param isSelfAllowed whether {@code guardRelease} always allows the player whose object this is
 */
public record ObjectEvent(
    String name,
    byte[] data,
    @Added Kind kind,
    @Added List<String> subjects,
    @Added int guardRelease,
    @Added boolean isSelfAllowed) {
  public static final Codec<ObjectEvent> CODEC = Codec.of(ObjectEvent.class);

  /** What {@code subjects} means. */
  public enum Kind {
    PUBLIC,
    /** Of the players, only {@code subjects} receive it. */
    PRIVATE,
    /** Nobody receives it, and it ends the subscriptions of the players in {@code subjects}. */
    REVOCATION
  }

  /** Creates a public event. */
  public ObjectEvent(String name, byte[] data) {
    this(name, data, Kind.PUBLIC, List.of());
  }

  public ObjectEvent(String name, byte[] data, Kind kind, List<String> subjects) {
    this(name, data, kind, subjects, 0, false);
  }

  public ObjectEvent withGuardRelease(int release, boolean allowsSelf) {
    return new ObjectEvent(name, data, kind, subjects, release, allowsSelf);
  }

  public static ObjectEvent createRevocation(String subject) {
    return new ObjectEvent("", new byte[0], Kind.REVOCATION, List.of(subject));
  }
}

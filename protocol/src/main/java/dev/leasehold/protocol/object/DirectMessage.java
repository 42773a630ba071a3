package dev.leasehold.protocol.object;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/**
 * A message on a direct link, which a gateway thread opens to an executor.
 *
 * <p>A <b>route</b> is the gateway's binding to one object under one epoch. A gateway has one route
 * for each object, of the highest epoch that it knows, and drops the updates of any other.
 */
public sealed interface DirectMessage {
  Codec<DirectMessage> CODEC = Codec.of(DirectMessage.class);

  /**
   * Gateway to executor, as a link's first message. The executor closes the thread's links with a
   * lower {@code linkNumber}, whose delayed signals would otherwise run after later ones.
   *
   * @param threadId differs from that of every other gateway thread, also after a restart
   */
  @Tag(426)
  record OpenLink(String threadId, long linkNumber) implements DirectMessage {}

  /** Gateway to executor: opens a route. Its ID is never reused on the link. */
  @Tag(0)
  record OpenRoute(long routeId, String objectId, long epoch) implements DirectMessage {}

  /** Gateway to executor: ends a route with its watches. It also answers {@link RouteLost}. */
  @Tag(1)
  record CloseRoute(long routeId) implements DirectMessage {}

  /** Executor to gateway: the route has ended, and the shard's leader knows the object's owner. */
  @Tag(2)
  record RouteLost(long routeId) implements DirectMessage {}

  /** Gateway to executor. */
  @Tag(3)
  record Send(long routeId, Signal signal) implements DirectMessage {}

  /** Gateway to executor: begins a watch. Its ID is never reused on the route. */
  @Tag(4)
  record Watch(long routeId, long watchId, WatchRequest request) implements DirectMessage {}

  /** Gateway to executor: ends a watch. It also follows a {@link ViewMessage.End}. */
  @Tag(5)
  record Unwatch(long routeId, long watchId) implements DirectMessage {}

  /** Executor to gateway: the next encoded {@link ViewMessage} of each of these watches. */
  @Tag(6)
  record Update(long routeId, List<Long> watchIds, byte[] message) implements DirectMessage {}

  /**
   * New owner to previous owner: requests what the latter kept when its record {@code
   * recordVersion} released the object.
   */
  @Tag(7)
  record FetchState(long requestId, String objectId, long recordVersion) implements DirectMessage {}

  /** Answers {@link FetchState}. {@code state} is empty if there is none. */
  @Tag(8)
  record State(long requestId, byte[] state) implements DirectMessage {}
}

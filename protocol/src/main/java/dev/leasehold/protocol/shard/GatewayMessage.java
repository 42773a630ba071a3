package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/**
 * Messages between a gateway and a shard leader. The leader forgets a link's waiters and
 * subscriptions when it closes, so the gateway sends them again on the next link.
 */
public sealed interface GatewayMessage extends Message {
  enum CallMode {
    /** A method that may create the object. */
    CREATE,
    /** A method of an object that must exist. */
    WRITE,
    /** An unlogged query or inspection of an object that must exist. */
    READ,
    /**
     * Executes nothing: returns the saved reply or joins the running call, and is {@link
     * Verdict#NOT_FOUND} otherwise.
     */
    LOOKUP
  }

  /**
   * Every verdict but {@link #REPLY} and {@link #REPLY_DISCARDED} means that this attempt was not
   * executed. It says nothing about an attempt on an earlier link, so after one of those the
   * gateway reports {@link #OVERLOADED} and {@link #UNAVAILABLE} as {@code outcome_unknown}, or
   * retries.
   */
  enum Verdict {
    REPLY,
    NOT_FOUND,
    OVERLOADED,
    UNAVAILABLE,
    CALL_ID_CONFLICT,
    CALL_ID_EXPIRED,
    /** The shard has newer settings than those from which the gateway chose the mode. */
    STALE_SETTINGS,
    /** The request has a reply, for which the leader has no memory now. A saved one stays saved. */
    REPLY_DISCARDED
  }

  /**
   * One attempt of a call.
   *
   * @param digest a 64-bit hash of the method and arguments; unused by reads
   * @param timeoutMillis after this time the leader answers {@link Verdict#UNAVAILABLE} if it can
   *     still withdraw the call
   * @param settingsVersion if the shard's version is lower, the call waits for the newer settings
   * @param beginsNoChain whether the shard admits the call while its message storage is full
   */
  record CallRequest(
      long requestId,
      String objectId,
      CallMode mode,
      CallKey key,
      long digest,
      int timeoutMillis,
      long settingsVersion,
      byte[] payload,
      boolean beginsNoChain) {}

  /** The answer to a request; {@code reply} is the worker's reply, and empty for other verdicts. */
  record CallResponse(long requestId, Verdict verdict, byte[] reply) {}

  record Event(String objectId, long number, byte[] payload) {}

  /** Gateway to leader: the requests that accumulated in one loop iteration. */
  @Tag(30)
  record Calls(List<CallRequest> requests) implements GatewayMessage {}

  /**
   * Leader to gateway. An object's events arrive in order, without gaps, while it is subscribed.
   */
  @Tag(31)
  record Results(List<CallResponse> responses, List<Event> events) implements GatewayMessage {}

  /**
   * Leader to gateway, once per {@link #INTERVAL_MILLIS} while the shard has a standing queue.
   *
   * @param functions those that its executors have reported as {@link
   *     WorkerMessage.QueuedFunctions}. Their chains may have begun on any shard
   * @param isLeaderOverloaded whether all messages to this leader wait
   */
  @Tag(331)
  record QueueReport(List<ChainRoot> functions, boolean isLeaderOverloaded)
      implements GatewayMessage {
    public static final int INTERVAL_MILLIS = 100;
  }

  /**
   * Leader to gateway, once per {@link #INTERVAL_MILLIS} while it hears nothing from the leaders of
   * {@code shardIds}. Another gateway would then not reach them either.
   */
  @Tag(455)
  record SilentShards(List<Integer> shardIds) implements GatewayMessage {
    public static final int INTERVAL_MILLIS = 500;
  }

  /**
   * Gateway to leader: subscribes the link, if it is not yet, and requests the retained events
   * above {@code afterNumber}; {@code Long.MAX_VALUE} requests none.
   */
  @Tag(32)
  record Subscribe(long requestId, String objectId, long afterNumber) implements GatewayMessage {}

  /**
   * Leader to gateway: {@code retained} ends at {@code eventCount}, and later events follow in
   * {@link Results}. Requested events that it lacks are a gap.
   */
  @Tag(33)
  record Subscribed(long requestId, String objectId, long eventCount, List<Event> retained)
      implements GatewayMessage {}

  @Tag(34)
  record Unsubscribe(String objectId) implements GatewayMessage {}

  /**
   * Gateway to leader: begins a watch, which lasts until {@link Unwatch} or the end of the link.
   *
   * @param watchId never reused on the link
   * @param request an encoded {@code WatchRequest}
   */
  @Tag(155)
  record Watch(long watchId, String objectId, byte[] request) implements GatewayMessage {}

  /** Gateway to leader: ends a watch. It also follows a watch's {@code ViewMessage.End}. */
  @Tag(156)
  record Unwatch(long watchId) implements GatewayMessage {}

  /** Leader to gateway: the next encoded {@code ViewMessage} of each of these watches. */
  @Tag(157)
  record ViewUpdate(List<Long> watchIds, byte[] message) implements GatewayMessage {}

  /**
   * Leader to gateway: it has dropped the link's calls, subscriptions and watches of the objects
   * that {@code shardMap} assigns to other shards. This follows their last events. Send those
   * again, by the latest known map, also if that is later than this one. A dropped call may have
   * begun.
   */
  @Tag(190)
  record WrongShard(ShardMap shardMap) implements GatewayMessage {}
}

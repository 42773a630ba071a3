package dev.leasehold.gateway.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.json.JsonInput;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.JsonText;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.index.BulkSend;
import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code find} and {@code sendToType} for services. Clients address them as calls to {@code
 * leasehold-type/TYPE}, which is no object, so they need no other transport or retry rule.
 */
public final class TypeCalls {
  public static final String ID_PREFIX = RuntimeTypes.PREFIX + "type/";
  public static final String FIND = "find";
  public static final String SEND = "sendToType";

  private static final long RETRY_DELAY_NANOS = 20_000_000;

  /**
   * Exceeds a shard's wait for a build. It also ends the wait for a shard that has been removed.
   */
  private static final long MAX_ATTEMPT_NANOS = 7_000_000_000L;

  /** What the shard confirms instead of a refusal that the gateway's newer settings have lifted. */
  private static final Failure LIFTED =
      new Failure(ErrorCode.UNAVAILABLE, "the release has changed");

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private final Forwarder forwarder;
  private final ClusterRouter router;

  private record FindBody(
      @Nullable String index,
      @Nullable Object prefix,
      @Nullable Object from,
      @Nullable Object to,
      @Nullable Boolean reverse,
      @Nullable Integer limit,
      @Nullable String cursor) {}

  private record SendBody(
      @Nullable String method, @Nullable JsonNode args, @Nullable Long ratePerSecond) {}

  /** {@code router} is that of {@code forwarder}. */
  public TypeCalls(Forwarder forwarder, ClusterRouter router) {
    this.forwarder = forwarder;
    this.router = router;
  }

  public static boolean isTypeCall(Call call) {
    return call.objectId().startsWith(ID_PREFIX);
  }

  /** Passes exactly one reply to {@code replyConsumer}, possibly before returning. */
  public void submitCall(Call call, Consumer<ObjectReply> replyConsumer) {
    var invoke = (ObjectRequest.Invoke) call.request();
    String type = call.objectId().substring(ID_PREFIX.length());
    Runnable start;
    try {
      if (call.isFromPlayer()) {
        throw new ApiException(
            ErrorCode.FORBIDDEN, invoke.method() + " requires a service or admin token");
      }
      start =
          switch (invoke.method()) {
            case FIND ->
                new Find(call, type, readBody(invoke, FindBody.class), replyConsumer)::sendAttempt;
            case SEND -> {
              Call startCall = createStartCall(call, type, readBody(invoke, SendBody.class));
              yield () -> forwarder.submitCall(startCall, replyConsumer);
            }
            default ->
                throw new ApiException(ErrorCode.NOT_FOUND, "a type has only find and sendToType");
          };
    } catch (ApiException error) {
      replyConsumer.accept(error.getFailure());
      return;
    }
    start.run();
  }

  private static <T> T readBody(ObjectRequest.Invoke invoke, Class<T> type) {
    try {
      T body = JSON.readValue(JsonText.decodeJson(invoke.arguments()), type);
      if (body == null) {
        throw JsonInput.createError("the arguments of " + invoke.method() + " must be an object");
      }
      return body;
    } catch (UnrecognizedPropertyException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "unknown option %s; expected one of %s"
              .formatted(error.getPropertyName(), error.getKnownPropertyIds()),
          error);
    } catch (JsonMappingException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          error.getPath().isEmpty()
              ? "the arguments of " + invoke.method() + " must be an object"
              : error.getPath().getFirst().getFieldName() + " has the wrong type",
          error);
    } catch (IOException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "the arguments are not valid JSON", error);
    }
  }

  /** The job's ID follows from the call ID, so a retry reaches the job that it has started. */
  private static Call createStartCall(Call call, String type, SendBody body) {
    if (body.method() == null) {
      throw JsonInput.createError("the request must have the field method");
    }
    Long rate = body.ratePerSecond();
    if (rate != null && (rate < 1 || rate > BulkSend.MAX_RATE_PER_SECOND)) {
      throw JsonInput.createError(
          "ratePerSecond (%d) must be from 1 to %d".formatted(rate, BulkSend.MAX_RATE_PER_SECOND));
    }
    byte[] arguments = JsonText.encodeJson(body.args() == null ? "{}" : body.args().toString());
    if (arguments.length > BulkSend.MAX_ARGUMENT_BYTES) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "args (%d bytes) exceed the limit of %d bytes"
              .formatted(arguments.length, BulkSend.MAX_ARGUMENT_BYTES));
    }
    CallKey key = call.key().normalize();
    var send =
        new BulkSend(
            type,
            body.method(),
            new String(arguments, UTF_8),
            key.caller(),
            rate == null ? 0 : rate);
    String name = "%s/%d:%s%s".formatted(type, key.caller().length(), key.caller(), key.callId());
    return new Call(
        BulkSend.getJobId(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString()),
        call.key(),
        call.digest(),
        new ObjectRequest.Invoke(
            BulkSend.START_METHOD, send.encodeStart(), key.caller(), /* isFromPlayer= */ false),
        call.timeoutMillis(),
        world -> {
          String error = send.findError(world.getBaseManifest());
          return error == null
              ? CallPlan.allow(GatewayMessage.CallMode.CREATE)
              : CallPlan.refuse(new Failure(ErrorCode.NOT_FOUND, error));
        });
  }

  private final class Find {
    private final Call call;
    private final String type;
    private final String indexName;
    private final IndexQuery.Options options;
    private final Consumer<ObjectReply> replyConsumer;
    private final long deadlineNanos;

    Find(Call call, String type, FindBody body, Consumer<ObjectReply> replyConsumer) {
      if (body.index() == null) {
        throw JsonInput.createError("the request must have the field index");
      }
      this.call = call;
      this.type = type;
      this.replyConsumer = replyConsumer;
      indexName = body.index();
      options =
          new IndexQuery.Options(
              toParts(body.prefix()),
              toParts(body.from()),
              toParts(body.to()),
              Boolean.TRUE.equals(body.reverse()),
              Objects.requireNonNullElse(body.limit(), IndexQuery.DEFAULT_LIMIT),
              body.cursor());
      deadlineNanos = router.getLoop().getNanoTime() + call.timeoutMillis() * 1_000_000L;
    }

    private static @Nullable List<?> toParts(@Nullable Object bound) {
      return bound == null ? null : bound instanceof List<?> parts ? parts : List.of(bound);
    }

    private @Nullable IndexManifest findIndex(WorldView world) {
      TypeManifest manifest = world.getBaseManifest().findType(type);
      return manifest == null ? null : manifest.findIndex(indexName);
    }

    private void sendAttempt() {
      WorldView world = forwarder.getWorld();
      IndexManifest index = findIndex(world);
      ShardMap shardMap = router.findShardMap();
      if (index == null || shardMap == null) {
        confirmMissingIndex();
        return;
      }
      IndexQuery query;
      try {
        query = IndexQuery.create(type, index, options);
      } catch (IllegalArgumentException error) {
        replyConsumer.accept(
            new Failure(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage())));
        return;
      }
      long remainingNanos = deadlineNanos - router.getLoop().getNanoTime();
      // The call ID spreads the merging over the leaders.
      router
          .sendShardRequest(
              shardMap.getShardId(ID_PREFIX + call.key().callId()),
              new ShardRequest.Find(query, world.getActiveRelease()),
              Duration.ofNanos(Math.clamp(remainingNanos, 0, MAX_ATTEMPT_NANOS)))
          .whenComplete((response, _) -> acceptResponse(query, response));
    }

    /** This gateway may not know of the latest release yet. */
    private void confirmMissingIndex() {
      var missing =
          new Failure(ErrorCode.NOT_FOUND, "type %s has no index %s".formatted(type, indexName));
      forwarder.submitCall(
          new Call(
              call.objectId(),
              call.key(),
              0,
              new ObjectRequest.Inspect(),
              call.timeoutMillis(),
              world -> CallPlan.refuse(findIndex(world) == null ? missing : LIFTED)),
          reply -> {
            if (reply instanceof Failure failure && failure.withRetrySafe(false).equals(LIFTED)) {
              sendAttempt();
            } else {
              replyConsumer.accept(reply);
            }
          });
    }

    private void acceptResponse(IndexQuery query, @Nullable ShardResponse response) {
      switch (response) {
        case ShardResponse.IndexPage page ->
            replyConsumer.accept(new ObjectReply.Success(query.formatPage(page.entries()), 0));
        case ShardResponse.IndexBuilding(String message) ->
            replyConsumer.accept(
                new Failure(ErrorCode.UNAVAILABLE, message, IndexQuery.BUILDING_REASON, null));
        case ShardResponse.Failure failure ->
            replyConsumer.accept(new Failure(failure.code(), failure.message()));
        case null, default -> {
          if (router.getLoop().getNanoTime() + RETRY_DELAY_NANOS - deadlineNanos < 0) {
            router.getLoop().schedule(RETRY_DELAY_NANOS, this::sendAttempt);
          } else {
            replyConsumer.accept(
                new Failure(ErrorCode.UNAVAILABLE, "no shard has answered the find in time"));
          }
        }
      }
    }
  }
}

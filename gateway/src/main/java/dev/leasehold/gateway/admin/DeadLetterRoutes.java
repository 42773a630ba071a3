package dev.leasehold.gateway.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.ShardResponse.DeadLetter;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists, retries and discards dead letters. A letter's ID is {@code OBJECT@VERSION}. */
final class DeadLetterRoutes {
  private static final Pattern LETTER_ID = Pattern.compile("(.+)@(\\d{1,18})", Pattern.DOTALL);
  private static final Set<ErrorCode> FINAL_CODES =
      EnumSet.of(ErrorCode.REFUSED, ErrorCode.SCRIPT_ERROR, ErrorCode.NOT_FOUND);

  private record LetterBody(@Nullable String id) {}

  private record RetryBody(@Nullable String id, boolean force) {}

  private record LetterId(String objectId, long version) {}

  private final ClusterAccess cluster;
  private final ShardListings listings;
  private final ObjectCaller caller;

  DeadLetterRoutes(ClusterAccess cluster, ObjectCaller caller) {
    this.cluster = cluster;
    this.listings = new ShardListings(cluster);
    this.caller = caller;
  }

  void register(Routes routes) {
    routes.addAdmin("GET", "/v1/admin/dead-letters", this::listLetters);
    routes.addAdmin(
        "POST",
        "/v1/admin/dead-letters/retry",
        request -> {
          RetryBody body = request.readJson(RetryBody.class);
          DeadLetter letter = findLetter(body.id());
          deliverOnce(letter, body.force());
          return deleteLetter(letter);
        });
    routes.addAdmin(
        "POST",
        "/v1/admin/dead-letters/discard",
        request -> deleteLetter(findLetter(request.readJson(LetterBody.class).id())));
  }

  private RouteResponse listLetters(RouteRequest request) {
    int limit = RequestChecks.readLimit(request, 100, 1000);
    String cursor = RequestChecks.readText(request, "after", "");
    LetterId after = cursor.isEmpty() ? new LetterId("", 0) : parseId(cursor);
    // A letter may hold a megabyte of arguments, so pages are short whatever the limit.
    int pageSize = Math.min(limit, 25);
    List<DeadLetter> letters =
        listings.listDeadLetters(after.objectId(), after.version(), pageSize);
    ObjectNode listing = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = listing.putArray("deadLetters");
    for (DeadLetter letter : letters) {
      DeadLetterContent content = DeadLetterContent.CODEC.decode(letter.payload());
      rows.addObject()
          .put("id", formatId(letter))
          .put("object", letter.objectId())
          .put("sender", content.sender())
          .put("method", content.method())
          .putRawValue("args", new RawValue(new String(content.arguments(), UTF_8)))
          .put("release", content.release())
          .put("time", Instant.ofEpochMilli(content.timeMillis()).toString())
          .put("code", content.failure().code().getWireName())
          .put("reason", content.failure().reason())
          .put("error", content.failure().message());
    }
    return RouteResponse.json(
        listing.put("next", letters.size() < pageSize ? null : formatId(letters.getLast())));
  }

  /**
   * Numbers the call IDs of a letter's retries, and uses the next number only if the one before has
   * a saved failure. So concurrent requests, or one repeated after the deletion was lost, cannot
   * make the letter succeed twice. Unless {@code isForced}, no attempt follows one that has saved a
   * turn.
   */
  private void deliverOnce(DeadLetter letter, boolean isForced) {
    DeadLetterContent content = DeadLetterContent.CODEC.decode(letter.payload());
    ObjectRequest retry = new ObjectRequest.RetryDeadLetter(content);
    ObjectReply.Failure previousFailure = content.failure();
    for (int attempt = 1; ; attempt++) {
      if (content.mayRepeatSavedTurns(previousFailure) && !isForced) {
        throw new ApiException(
            ErrorCode.REFUSED,
            "%s of %s %s saved turns before it failed, and a retry would repeat their changes and calls. Discard the dead letter, or add --force if repeating them is harmless"
                .formatted(
                    content.method(),
                    letter.objectId(),
                    content.recordsSuspension()
                        ? "had"
                        : "ran in an earlier version of Leasehold and may have"),
            "turns_saved",
            null);
      }
      // An import keeps call IDs but restarts versions, so the version alone is not unique.
      String callId =
          "dead-letter-%d-%d-%d".formatted(letter.version(), content.timeMillis(), attempt);
      boolean isEarlierAttempt = isCallIdUsed(letter.objectId(), callId);
      try {
        ClusterAccess.awaitResult(
            caller.callObject(letter.objectId(), retry, CallMode.CREATE, callId));
        return;
      } catch (ApiException e) {
        if (!isEarlierAttempt || !FINAL_CODES.contains(e.getCode())) {
          throw e;
        }
        previousFailure = e.getFailure();
      }
    }
  }

  /**
   * Looks the ID up with a different request, because a saved {@code not_found} reply would look
   * like an unused ID.
   */
  private boolean isCallIdUsed(String objectId, String callId) {
    try {
      ClusterAccess.awaitResult(
          caller.callObject(objectId, new ObjectRequest.Inspect(), CallMode.LOOKUP, callId));
      return true;
    } catch (ApiException e) {
      return e.getCode() == ErrorCode.CALL_ID_CONFLICT;
    }
  }

  private DeadLetter findLetter(@Nullable String letterId) {
    String text = RequestChecks.requireField(letterId, "id");
    LetterId id = parseId(text);
    return cluster
        .queryOwner(
            id.objectId(),
            new ShardRequest.ListDeadLetters(id.objectId(), Math.max(0, id.version() - 1), 1),
            ShardResponse.DeadLetterPage.class)
        .deadLetters()
        .stream()
        .filter(letter -> formatId(letter).equals(text))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(ErrorCode.NOT_FOUND, "dead letter " + text + " does not exist"));
  }

  private RouteResponse deleteLetter(DeadLetter letter) {
    cluster.changeObject(
        letter.objectId(), new ShardRequest.DeleteDeadLetter(letter.objectId(), letter.version()));
    return RouteResponse.json(new LetterBody(formatId(letter)));
  }

  private static String formatId(DeadLetter letter) {
    return letter.objectId() + "@" + letter.version();
  }

  private static LetterId parseId(String text) {
    Matcher matcher = LETTER_ID.matcher(text);
    if (!matcher.matches()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "a dead letter's ID must have the form type/key@version");
    }
    return new LetterId(
        RequestChecks.requireObjectId(matcher.group(1)), Long.parseLong(matcher.group(2)));
  }
}

package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validation that the admin routes share. Each violation is an {@code invalid_request}. */
final class RequestChecks {
  private RequestChecks() {}

  static <T> T requireField(@Nullable T value, String name) {
    if (value == null) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "the request must have the field " + name);
    }
    return value;
  }

  static String requireObjectId(@Nullable String value) {
    String objectId = requireField(value, "id");
    if (!ObjectIds.isValid(objectId)) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "id must be " + ObjectIds.SYNTAX);
    }
    return objectId;
  }

  static int readLimit(RouteRequest request, int defaultLimit, int maxLimit) {
    long limit = request.getLongQueryParameter("limit", defaultLimit);
    if (limit < 1 || limit > maxLimit) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "limit (%d) must be between 1 and %d".formatted(limit, maxLimit));
    }
    return (int) limit;
  }

  static String readText(RouteRequest request, String name, String defaultValue) {
    return Objects.requireNonNullElse(request.getQueryParameter(name), defaultValue);
  }
}

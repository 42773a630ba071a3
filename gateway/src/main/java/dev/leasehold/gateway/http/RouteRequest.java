package dev.leasehold.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.JsonText;
import dev.leasehold.transport.netty.TcpKeepAlive;
import io.netty.channel.Channel;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A complete request for a {@link RouteHandler}. Parameters are percent-decoded.
 *
 * @param host the {@code Host} header, or empty
 */
public record RouteRequest(
    String host,
    Map<String, String> pathParameters,
    Map<String, List<String>> queryParameters,
    byte[] body,
    Channel channel) {
  /** The body of an edit has script state, with keys and strings of any length and hash code. */
  private static final ObjectMapper MAPPER = new ObjectMapper(JsonText.createFactory());

  /**
   * Runs {@code action} every {@code interval} until the client's process has closed the connection
   * or ended, or its host has stopped answering {@link TcpKeepAlive}.
   */
  public void repeatUntilDisconnected(Duration interval, Runnable action) {
    TcpKeepAlive.enableProbes(channel.config());
    do {
      action.run();
    } while (!channel.closeFuture().awaitUninterruptibly(interval.toMillis()));
  }

  /** Returns the path segment that matched <code>{name}</code> in the route's template. */
  public String getPathParameter(String name) {
    String value = pathParameters.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the route's template has no parameter " + name);
    }
    return value;
  }

  /** Returns the first value of the query parameter, or null if it is absent. */
  public @Nullable String getQueryParameter(String name) {
    List<String> values = queryParameters.get(name);
    return values == null ? null : values.getFirst();
  }

  /** Returns an integer query parameter; a malformed one is an {@code invalid_request}. */
  public long getLongQueryParameter(String name, long defaultValue) {
    String value = getQueryParameter(name);
    return value == null ? defaultValue : parseLong(name, value);
  }

  /** Parses the parameter or header {@code name}, or throws an {@code invalid_request}. */
  public static long parseLong(String name, String value) {
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "%s (%s) must be an integer".formatted(name, value), error);
    }
  }

  /** Binds the body to {@code type}; a mismatch is an {@code invalid_request}. */
  public <T> T readJson(Class<T> type) {
    try {
      T value = MAPPER.readValue(JsonText.decodeJson(body).replaceFirst("^\uFEFF", ""), type);
      if (value == null) {
        throw new ApiException(ErrorCode.INVALID_REQUEST, "request body must not be null");
      }
      return value;
    } catch (JsonProcessingException error) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "invalid request body: " + error.getOriginalMessage(), error);
    } catch (CharacterCodingException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "the request body is not UTF-8", error);
    }
  }
}

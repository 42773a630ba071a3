package dev.leasehold.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Parses clients' JSON as a token stream, within the API's limits. */
public final class JsonInput {
  /** Member names are chosen by clients, so they must not be interned. Input is always UTF-8. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  /** Reads the value that starts at the parser's current token. */
  @FunctionalInterface
  public interface ValueReader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  private JsonInput() {}

  /**
   * Returns what {@code reader} makes of {@code json}.
   *
   * @throws ApiException unless {@code json} is exactly one JSON value
   */
  public static <T> T parseDocument(byte[] json, ValueReader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      if (parser.nextToken() == null) {
        throw createError("expected a JSON value, but the input is blank");
      }
      T value = reader.readValue(parser);
      if (parser.nextToken() != null) {
        throw createError("unexpected text after the JSON value");
      }
      requireUtf8(json);
      return value;
    } catch (JsonProcessingException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "invalid JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an {@code invalid_request} error. */
  public static ApiException createError(String message) {
    return new ApiException(ErrorCode.INVALID_REQUEST, message);
  }

  /** Jackson accepts overlong forms and encoded surrogates, which a later decoder would replace. */
  private static void requireUtf8(byte[] json) {
    int allBits = 0;
    for (byte next : json) {
      allBits |= next;
    }
    if (allBits < 0 && !ByteBufUtil.isText(Unpooled.wrappedBuffer(json), UTF_8)) {
      throw createError("the input is not valid UTF-8");
    }
  }
}

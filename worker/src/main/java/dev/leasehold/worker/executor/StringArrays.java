package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** JSON arrays of strings, which runtime scripts pass to the runtime. */
final class StringArrays {
  private static final JsonFactory JSON = new JsonFactory();

  private StringArrays() {}

  /** Returns a modifiable list. */
  static List<String> parseJson(byte[] json) {
    List<String> strings = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(json)) {
      parser.nextToken();
      for (String next = parser.nextTextValue(); next != null; next = parser.nextTextValue()) {
        strings.add(next);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return strings;
  }

  static byte[] formatJson(List<String> strings) {
    return strings.stream()
        .map(StringArrays::quoteString)
        .collect(Collectors.joining(",", "[", "]"))
        .getBytes(UTF_8);
  }

  static String quoteString(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}

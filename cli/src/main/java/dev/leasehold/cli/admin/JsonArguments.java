package dev.leasehold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.protocol.JsonText;
import dev.leasehold.transport.machine.TextFiles;
import java.io.IOException;
import java.nio.file.Path;

/** Reads JSON that is given as text, as {@code @FILE}, or as {@code -} for standard input. */
final class JsonArguments {
  private JsonArguments() {}

  /** Returns the validated text unchanged, so that no number is rounded on the way. */
  static RawValue read(String argument) throws IOException {
    String text = readText(argument).replaceFirst("^\uFEFF", "");
    try {
      if (AdminClient.JSON
          .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(JsonText.decodeJson(text.getBytes(UTF_8)))
          .isMissingNode()) {
        throw new IOException("expected a JSON value, but the input is empty");
      }
    } catch (JsonProcessingException e) {
      throw new IOException(
          "invalid JSON%s: %s"
              .formatted(
                  describeSource(argument),
                  e.getOriginalMessage().replaceFirst(" \\([^(]*\\[Source: .*|: enable `.*", "")),
          e);
    }
    return new RawValue(text);
  }

  private static String describeSource(String argument) {
    if (argument.equals("-")) {
      return " in standard input, which must be UTF-8";
    }
    return argument.startsWith("@") ? " in " + argument.substring(1) + ", which must be UTF-8" : "";
  }

  private static String readText(String argument) throws IOException {
    if (argument.equals("-")) {
      return TextFiles.readUtf8(System.in, "standard input");
    }
    return argument.startsWith("@") ? TextFiles.readUtf8(Path.of(argument.substring(1))) : argument;
  }
}

package dev.leasehold.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Formats JSON objects as aligned text columns. */
public final class Table {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private Table() {}

  /**
   * Returns a header and one line per row. The field {@code activeCount} is headed ACTIVE COUNT.
   */
  public static String format(Iterable<JsonNode> rows, String... fields) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(
        Arrays.stream(fields)
            .map(field -> field.replaceAll("([A-Z])", " $1").toUpperCase(Locale.ROOT))
            .toList());
    for (JsonNode row : rows) {
      lines.add(Arrays.stream(fields).map(field -> formatCell(row.path(field))).toList());
    }
    int[] widths = new int[fields.length];
    for (List<String> line : lines) {
      Arrays.setAll(widths, column -> Math.max(widths[column], line.get(column).length()));
    }
    StringJoiner table = new StringJoiner("\n");
    for (List<String> line : lines) {
      StringBuilder text = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        text.append(line.get(column)).repeat(' ', widths[column] - line.get(column).length() + 2);
      }
      table.add(text.toString().stripTrailing());
    }
    return table.toString();
  }

  /** Escapes control characters, so that a player's text cannot send commands to the terminal. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text.replace("\n", "\\n"))
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }

  private static String formatCell(JsonNode value) {
    if (value.isMissingNode() || value.isNull() || (value.isArray() && value.isEmpty())) {
      return "-";
    } else if (value.isBoolean()) {
      return value.asBoolean() ? "yes" : "no";
    } else if (value.isFloatingPointNumber()) {
      return String.format(Locale.ROOT, "%.2f", value.asDouble());
    } else if (value.isArray()) {
      return String.join(",", value.valueStream().map(Table::formatCell).toList());
    }
    return escapeControlCharacters(value.isObject() ? value.toString() : value.asText());
  }
}

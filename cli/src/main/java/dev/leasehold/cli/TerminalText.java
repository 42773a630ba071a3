package dev.leasehold.cli;

import java.util.regex.Pattern;

/** Keeps players' text in results and errors from sending commands to the operator's terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cs}&&[^\\n\\t]]");

  private TerminalText() {}

  /**
   * Replaces unpaired surrogates and control characters, except line feeds and tabs, with JSON
   * escapes. JSON text keeps its value.
   */
  public static String escapeLines(String text) {
    return CONTROL_CHARACTER
        .matcher(text.replace("\r\n", "\n"))
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }
}

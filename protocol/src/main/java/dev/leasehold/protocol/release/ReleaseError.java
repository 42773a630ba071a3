package dev.leasehold.protocol.release;

/**
 * One reason to refuse a release.
 *
 * @param line counted from 1; 0 if the error concerns the whole file
 * @param sourceLine the text of that line, or an empty string
 */
public record ReleaseError(String file, int line, String sourceLine, String message) {
  /** Returns {@code file:line: message}, followed by the indented source line. */
  public String format() {
    return line == 0
        ? file + ": " + message
        : file + ":" + line + ": " + message + "\n    " + sourceLine.strip();
  }
}

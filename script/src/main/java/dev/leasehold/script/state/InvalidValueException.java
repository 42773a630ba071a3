package dev.leasehold.script.state;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value cannot be saved or sent. The path is built from the leaf to the root while the stack
 * unwinds.
 */
public final class InvalidValueException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z_$][\\w$]*");
  private static final int MAX_PATH_LENGTH = 500;
  private String path = "";

  /** Creates an exception whose message will be the path, a space, and {@code problem}. */
  public InvalidValueException(String problem) {
    super(problem, null, false, false);
  }

  public InvalidValueException prependPath(String prefix) {
    path = prefix + path;
    return this;
  }

  /** Prepends {@code key} or, if that is null, {@code index}. */
  public InvalidValueException prependEntry(@Nullable String key, int index) {
    return prependPath(formatEntry(key, index));
  }

  public static String formatEntry(@Nullable String key, int index) {
    if (key == null) {
      return "[" + index + "]";
    }
    return IDENTIFIER.matcher(key).matches() ? "." + key : "[\"" + key + "\"]";
  }

  static String formatPath(String path) {
    String text = path.startsWith(".") ? path.substring(1) : path;
    return text.length() > MAX_PATH_LENGTH ? text.substring(0, MAX_PATH_LENGTH) + "..." : text;
  }

  @Override
  public String getMessage() {
    return formatPath(path) + " " + super.getMessage();
  }
}

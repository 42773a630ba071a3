package dev.leasehold.script.compiler;

/** A function must stay in the interpreter. The message names the construct. */
final class UnsupportedSyntaxException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedSyntaxException(String construct) {
    super(construct, null, false, false);
  }

  static void throwIf(boolean isPresent, String construct) {
    if (isPresent) {
      throw new UnsupportedSyntaxException(construct);
    }
  }
}

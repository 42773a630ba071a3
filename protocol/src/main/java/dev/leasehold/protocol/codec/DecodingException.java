package dev.leasehold.protocol.codec;

/** The input bytes are not a valid encoding of the expected type. */
public final class DecodingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DecodingException(String message) {
    super(message);
  }

  public DecodingException(String message, Throwable cause) {
    super(message, cause);
  }
}

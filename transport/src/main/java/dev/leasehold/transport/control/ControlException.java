package dev.leasehold.transport.control;

import dev.leasehold.protocol.ErrorCode;

/** The control group refused a request. */
public final class ControlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public ControlException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}

package dev.leasehold.script.view;

/** The value of a view exceeds its size limit. */
public final class ViewTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ViewTooLargeException() {
    super(
        "The value of a view can have at most %d bytes of JSON; return one page of it"
            .formatted(JsonContainer.MAX_BYTES),
        null,
        false,
        false);
  }
}

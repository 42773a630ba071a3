package dev.leasehold.script;

import dev.leasehold.protocol.release.ReleaseError;
import java.util.List;
import java.util.stream.Collectors;

/** The scripts do not compile, or declare something invalid. */
public final class InvalidReleaseException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final transient List<ReleaseError> errors;

  public InvalidReleaseException(List<ReleaseError> errors) {
    super(errors.stream().map(ReleaseError::format).collect(Collectors.joining("\n")));
    this.errors = List.copyOf(errors);
  }

  public List<ReleaseError> getErrors() {
    return errors;
  }
}

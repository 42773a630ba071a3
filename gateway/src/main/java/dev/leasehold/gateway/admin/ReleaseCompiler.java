package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.release.Release;
import java.util.SortedMap;

/**
 * Validates scripts. The gateway module does not depend on the script engine, so the process
 * supplies this.
 */
public interface ReleaseCompiler {
  /**
   * Returns an unnumbered release of {@code sources}, which are keyed by path.
   *
   * @throws ApiException with the file and line of the first error
   */
  Release compileRelease(SortedMap<String, String> sources);

  /** Like {@link #compileRelease}, with only the rules that a stored release may predate. */
  void checkStoredRelease(Release release);
}

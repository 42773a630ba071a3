package dev.leasehold.gateway.admin;

import org.jspecify.annotations.Nullable;

/**
 * How a release is deployed.
 *
 * @param canaryPercent null for all objects
 */
public record DeploymentOptions(Checks checks, @Nullable Integer canaryPercent, boolean isDryRun) {
  /** Which stored objects are checked against the release. */
  public enum Checks {
    NONE,
    /** Runs new migrations on a sample, and refuses to remove a method that is in use. */
    MIGRATIONS_AND_METHODS,
    /** Also refuses to remove a type that has objects. */
    MIGRATIONS_AND_REMOVALS,
    /** Checks removals, and runs every pending migration of every object. */
    ALL
  }

  public DeploymentOptions(Checks checks) {
    this(checks, null, false);
  }
}

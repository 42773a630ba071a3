package dev.leasehold.script;

import java.time.Duration;

/**
 * The resources that one step may use.
 *
 * @param cpuTime CPU time of the executor thread, so pauses and other processes do not count
 * @param allocatedBytes bytes allocated, whether or not they are still reachable
 */
public record ScriptLimits(Duration cpuTime, long allocatedBytes) {
  public static final ScriptLimits DEFAULT = new ScriptLimits(Duration.ofSeconds(1), 2L << 30);
}

package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The releases that a simulation may deploy, numbered from 1. Simulations on one thread share it,
 * because compiling scripts costs more than a simulation.
 */
public final class SimulatedWorld implements AutoCloseable {
  private final ScriptEngine engine;
  private final List<Release> releases = new ArrayList<>();

  /**
   * Each element of {@code releaseSources} maps paths such as {@code scripts/orc.js} to source
   * text.
   */
  public SimulatedWorld(List<Map<String, String>> releaseSources) {
    this(ScriptEngine.createDeterministic());
    for (Map<String, String> sources : releaseSources) {
      releases.add(new Release(releases.size() + 1, sources, ScriptEngine.validate(sources)));
    }
  }

  /** Creates a world without releases. */
  public SimulatedWorld(ScriptEngine engine) {
    this.engine = engine;
  }

  /** Adds the release that {@code releaseFactory} returns for the next number. */
  public void addRelease(IntFunction<Release> releaseFactory) {
    releases.add(releaseFactory.apply(releases.size() + 1));
  }

  /** Replaces the release of the same number, as a recovery does. No worker may have loaded it. */
  public void replaceRelease(Release release) {
    releases.set(release.number() - 1, release);
  }

  ScriptEngine getEngine() {
    return engine;
  }

  public Release getRelease(int number) {
    return releases.get(number - 1);
  }

  int getReleaseCount() {
    return releases.size();
  }

  @Override
  public void close() {
    engine.close();
  }
}

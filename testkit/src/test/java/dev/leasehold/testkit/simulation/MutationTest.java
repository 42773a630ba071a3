package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.testkit.history.Check;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plants one defect per promise in the production code, and expects that promise's checker to
 * report it.
 */
class MutationTest {
  private static final String SHARD = "store/src/main/java/dev/leasehold/store/shard/";
  private static final int MAX_SEED = 60;

  @TempDir Path classDirectory;

  /** Loaded by the mutant's class loader. */
  public static final class SeedSearch implements Predicate<Check> {
    @Override
    public boolean test(Check check) {
      try (SimulatedWorld world = Simulation.createWorld()) {
        return LongStream.rangeClosed(1, MAX_SEED)
            .mapToObj(seed -> Simulation.runSeed(seed, world).report())
            .anyMatch(report -> report != null && !report.violations().get(check).isEmpty());
      }
    }
  }

  @Test
  void detectsMissingDeduplication() throws Exception {
    assertDetected(
        Check.P2,
        SHARD + "CallTable.java",
        Map.of(
            "Long digest = runningDigests.get(call);",
            "Long digest = runningDigests.get(call); if (digest == null) return null;"));
  }

  @SuppressWarnings("unchecked")
  private void assertDetected(Check check, String sourcePath, Map<String, String> replacements)
      throws Exception {
    ClassLoader loader =
        new MutantClassLoader(
            Path.of(System.getProperty("leasehold.home"), sourcePath),
            replacements,
            classDirectory);
    Predicate<Check> search =
        (Predicate<Check>)
            loader.loadClass(SeedSearch.class.getName()).getConstructor().newInstance();
    assertThat(search.test(check))
        .as("%s reports a violation within %d seeds", check, MAX_SEED)
        .isTrue();
  }
}

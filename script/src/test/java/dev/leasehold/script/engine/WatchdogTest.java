package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.limits.Watchdog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  @Test
  void reportsStepThatContinuesAfterForcedErrors() {
    CompletableFuture<String> report = new CompletableFuture<>();
    Realm realm = ((GraalRelease) TestObject.compile("export default defineObject({});")).realm;
    ScriptLimits limits = new ScriptLimits(Duration.ofMillis(10), 1L << 30);

    try (Watchdog watchdog = new Watchdog(limits, /* abandonRetryMillis= */ 20, report::complete)) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                watchdog.beginWatch(realm, "test/1", false);
                ignoreForcedErrorsUntil(report);
              });

      assertThat(report).succeedsWithin(Duration.ofMinutes(1)).isEqualTo("test/1");
    } finally {
      report.cancel(false);
    }
  }

  private static void ignoreForcedErrorsUntil(CompletableFuture<?> report) {
    while (!report.isDone()) {
      try {
        while (!report.isDone()) {
          Thread.onSpinWait();
        }
      } catch (AbandonedStepError _) {
        // Stands for native code, which the error cannot end.
      }
    }
  }
}

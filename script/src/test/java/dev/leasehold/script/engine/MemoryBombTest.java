package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a JVM of its own, whose heap is small enough to fill quickly. */
@Tag("compiler")
class MemoryBombTest {
  private static final String SOURCE =
      """
      const LENGTH = 11e6; // Just below this heap's limit for one string.
      const createText = () => 'xy'.repeat(LENGTH / 2);
      const BOMBS = {
        repeat: () => 'x'.repeat(2 ** 30),
        padEnd: () => 'x'.padEnd(2 ** 30),
        join: () => new Array(1e5).fill(createText()).join(),
        typedArray: () => new Float64Array(LENGTH),
        ropes() { const text = createText().slice(1); return Array.from({ length: 1e3 }, () => text + 'z').map((rope) => rope.indexOf('z')); },
        buffers: () => Array.from({ length: 1e3 }, () => new Uint8Array(LENGTH)),
        fill: () => new Array(2e8).fill(0.5),
        toSorted: () => new Array(1e9).toSorted(),
        bigInt() { let value = 1n; value <<= 2000000000n; },
        split: () => createText().split(''),
        entries: () => Object.entries(new Uint8Array(LENGTH)),
        parse: () => JSON.parse('[' + '{},'.repeat(LENGTH / 3 - 1) + '0]'),
      };
      export default defineObject({
        methods: {
          ...BOMBS,
          listBombs: () => Object.keys(BOMBS).join(' '),
          async retain(ctx) { const buffer = new Uint8Array(4e6); await ctx.call('echo/1', 'echo'); return buffer.length; },
        },
      });
      """;

  @Test
  void bombsFailTheirTurnsAndNotTheProcess(@TempDir Path directory) throws Exception {
    runInSmallHeap(BombRunner.class, 192, directory);
  }

  static void runInSmallHeap(Class<?> mainClass, int heapMebibytes, Path directory)
      throws Exception {
    Path outputFile = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseG1GC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(3))).isTrue();
      assertThat(process.exitValue()).as(Files.readString(outputFile)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  static final class BombRunner {
    private BombRunner() {}

    public static void main(String[] arguments) {
      ScriptEngine engine =
          ScriptEngine.create(ScriptLimits.DEFAULT, _ -> Runtime.getRuntime().halt(2));
      LoadedRelease release = TestObject.compile(engine, SOURCE);
      TestObject neighbor = new TestObject(release, ReloadMode.NEVER);
      neighbor.start("retain");
      Thread.ofPlatform()
          .daemon()
          .uncaughtExceptionHandler((_, _) -> Runtime.getRuntime().halt(3))
          .start(BombRunner::allocateSteadily);
      for (String name : neighbor.call("listBombs").replace("'", "").split(" ", -1)) {
        long startNanos = System.nanoTime();
        String message = runBomb(release, name);
        System.out.println(
            name + ", " + (System.nanoTime() - startNanos) / 1_000_000 + " ms: " + message);
        assertThat(message)
            .as(name)
            .containsPattern("limit|RangeError")
            .contains("scripts/test.js:");
      }

      TestObject retainer = new TestObject(release, ReloadMode.NEVER);
      Failure failure =
          Stream.generate(() -> retainer.start("retain").failure())
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow();
      assertThat(failure.message()).contains("memory limit");
      assertThat(TestObject.getResult(neighbor.completeOperation(0))).isEqualTo("4000000");
    }

    /** Stands for a worker's other threads, none of which may run out of memory. */
    private static void allocateSteadily() {
      byte[][] buffers = new byte[8][];
      for (int index = 0; ; index = (index + 1) % buffers.length) {
        buffers[index] = new byte[16 << 10];
        java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
      }
    }

    private static String runBomb(LoadedRelease release, String name) {
      try {
        return new TestObject(release, ReloadMode.NEVER).callExpectingFailure(name);
      } catch (AbandonedStepError error) {
        return error.getMessage();
      }
    }
  }
}

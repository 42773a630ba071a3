package dev.leasehold.cli.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.leasehold.transport.netty.FrameTarget;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The entry points that {@code bin/fuzz} passes to Jazzer. */
public final class Fuzzer {
  /** Inputs have a few KiB, so more than this means that a length field was trusted. */
  private static final long MAX_ALLOCATED_BYTES = 256L << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static FuzzTarget selectedTarget;

  private Fuzzer() {}

  /**
   * Selects the target {@code arguments[0]}, and writes its seeds to the directory {@code
   * arguments[1]}.
   */
  public static void fuzzerInitialize(String[] arguments) throws Exception {
    selectedTarget = createTarget(arguments[0]);
    for (byte[] seed : selectedTarget.createSeeds()) {
      // Jazzer instruments classes on first use, which must not count as an input's allocation.
      selectedTarget.decodeInput(seed);
      Files.write(Path.of(arguments[1], "seed" + Arrays.hashCode(seed)), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    runInput(selectedTarget, input);
  }

  static FuzzTarget createTarget(String name) throws Exception {
    return switch (name) {
      case "codec" -> new CodecTarget();
      case "frames" -> new FrameTarget();
      case "http" -> new GatewayTarget(false);
      case "websocket" -> new GatewayTarget(true);
      case "object-log" -> new ObjectLogTarget();
      case "state-json" -> new StateJsonTarget();
      default -> throw new IllegalArgumentException("unknown fuzz target " + name);
    };
  }

  static boolean runInput(FuzzTarget target, byte[] input) throws Exception {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    boolean isAccepted = target.decodeInput(input);
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .as("allocated bytes")
        .isLessThan(MAX_ALLOCATED_BYTES);
    return isAccepted;
  }
}

package dev.leasehold.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import com.sun.management.ThreadMXBean;
import dev.leasehold.admin.data.ImportTarget;
import dev.leasehold.store.peer.PeerFrameTarget;
import dev.leasehold.store.replication.EntryTarget;
import dev.leasehold.store.replication.SnapshotTarget;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.testkit.simulation.ShardTarget;
import dev.leasehold.transport.netty.FrameTarget;
import dev.leasehold.transport.netty.HandshakeTarget;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/** The entry points that {@code bin/fuzz} passes to Jazzer. */
public final class Fuzzer {
  /** Inputs have a few KiB, so more than this means that a length field was trusted. */
  private static final long MAX_ALLOCATED_BYTES = 32L << 20;

  interface TargetFactory {
    FuzzTarget createTarget(Path scratchDirectory) throws Exception;
  }

  static final Map<String, TargetFactory> TARGETS =
      Map.ofEntries(
          Map.entry("backup", BackupTarget::new),
          Map.entry("codec", _ -> new CodecTarget()),
          Map.entry("entries", _ -> new EntryTarget()),
          Map.entry("frames", _ -> new FrameTarget()),
          Map.entry("handshake", _ -> new HandshakeTarget()),
          Map.entry("http", _ -> new GatewayTarget(false)),
          Map.entry("import", _ -> new ImportTarget()),
          Map.entry("metadata", MetadataTarget::new),
          Map.entry("object-log", _ -> new ObjectLogTarget()),
          Map.entry("peer-frames", _ -> new PeerFrameTarget()),
          Map.entry("segments", SegmentTarget::new),
          Map.entry("shard", _ -> new ShardTarget()),
          Map.entry("snapshot", SnapshotTarget::new),
          Map.entry("state-json", _ -> new StateJsonTarget()),
          Map.entry("token", _ -> new TokenTarget()),
          Map.entry("websocket", _ -> new GatewayTarget(true)));

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static FuzzTarget selectedTarget;

  private Fuzzer() {}

  /**
   * Selects the target {@code arguments[0]}, and writes its seeds to the directory {@code
   * arguments[1]}.
   */
  public static void fuzzerInitialize(String[] arguments) throws Exception {
    if (!TARGETS.containsKey(arguments[0])) {
      throw new IllegalArgumentException(
          "target '%s' must be one of %s".formatted(arguments[0], new TreeSet<>(TARGETS.keySet())));
    }
    // Refusals are logged, and there are thousands a second.
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).detachAndStopAllAppenders();
    Path scratchDirectory = Path.of(arguments[1] + "-files");
    DurableFiles.deleteRecursively(scratchDirectory);
    selectedTarget =
        TARGETS.get(arguments[0]).createTarget(Files.createDirectory(scratchDirectory));
    for (byte[] seed : selectedTarget.createSeeds()) {
      // Jazzer instruments classes on first use, which must not count toward an input's timeout.
      selectedTarget.decodeInput(seed);
      Files.write(Path.of(arguments[1], "seed" + Arrays.hashCode(seed)), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    runInput(selectedTarget, input);
  }

  static boolean runInput(FuzzTarget target, byte[] input) throws Exception {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    boolean isAccepted = target.decodeInput(input);
    if (THREADS.getCurrentThreadAllocatedBytes() - startBytes >= MAX_ALLOCATED_BYTES) {
      // Loading and instrumenting a class allocates too, but only once.
      startBytes = THREADS.getCurrentThreadAllocatedBytes();
      target.decodeInput(input);
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .as("allocated bytes")
        .isLessThan(MAX_ALLOCATED_BYTES);
    return isAccepted;
  }
}

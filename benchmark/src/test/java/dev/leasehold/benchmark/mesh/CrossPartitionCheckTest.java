package dev.leasehold.benchmark.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.ReferenceClock;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.DirectPeers;
import dev.leasehold.benchmark.workload.GeneratedWorld;
import dev.leasehold.benchmark.workload.Partition;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plants defects that no partition can see in its own commands. The first player of each of two
 * partitions uses the hot entity.
 */
class CrossPartitionCheckTest {
  private static final Workload WORKLOAD = new MeshWorkload(MeshProfile.MESH, 0.001, 0);
  private static final MeshLayout LAYOUT = new MeshLayout(MeshProfile.MESH, 0.001, 0);
  private static final int ENTITY = LAYOUT.getHotEntity();
  private static List<JsonNode> lines;

  private final GeneratedWorld world = new GeneratedWorld(WORKLOAD, lines, 2);
  private final MeshModel first = (MeshModel) world.getRun(0);
  private final MeshModel second = (MeshModel) world.getRun(1);

  @BeforeAll
  static void generateWorld() throws IOException {
    lines = GeneratedWorld.generateLines(WORKLOAD);
  }

  @Test
  void acceptsConcurrentAccessesInEitherOrder() {
    CounterAccess read = second.beginAccess(ENTITY, 0);
    CounterAccess laterWrite = second.beginAccess(ENTITY, 1);
    assertThat(first.beginAccess(ENTITY, 1).completeWithCount(2)).isTrue();
    world.exchangeMessages();
    assertThat(read.completeWithCount(0)).isTrue();
    assertThat(laterWrite.completeWithCount(1)).isTrue();
    applyWrites(2);

    assertThat(world.findViolations(0)).isEmpty();
  }

  @Test
  void reportsReadThatMissesAnotherPartitionsAcknowledgedWrite() {
    assertThat(first.beginAccess(ENTITY, 1).completeWithCount(1)).isTrue();
    applyWrites(1);
    Polling.sleepFor(Duration.ofMillis(1));
    assertThat(second.beginAccess(ENTITY, 0).completeWithCount(0)).isTrue();

    assertThat(world.findViolations(0))
        .containsExactly(
            "Across generators: entity/0 showed writeCount 0 to generator 1, expected 1 to 1");
  }

  @Test
  void reportsWriteThatNoPartitionHasIssuedYet() {
    assertThat(second.beginAccess(ENTITY, 0).completeWithCount(1)).isTrue();
    Polling.sleepFor(Duration.ofMillis(1));
    first.beginAccess(ENTITY, 1).completeWithoutCount();
    applyWrites(1);

    assertThat(world.findViolations(0))
        .containsExactly(
            "Across generators: entity/0 showed writeCount 1 to generator 1, expected 0 to 0");
  }

  @Test
  void reportsLostWriteOfEitherPartition() {
    first.beginAccess(ENTITY, 1).completeWithoutCount();
    second.beginAccess(ENTITY, 1).completeWithoutCount();
    applyWrites(1);

    assertThat(world.findViolations(0)).contains("entity/0 writeCount is 1, expected 2");
  }

  @ParameterizedTest
  @CsvSource({"900, 0", "1100, 1"})
  void ordersOnlyAccessesThatAreFurtherApartThanTheClocksError(
      long gapNanos, int expectedViolationCount) {
    var violations = new Violations();
    var checker = new HistoryChecker(LAYOUT, 2, _ -> 0);
    var timeNanos = new AtomicLong(5000);
    AccessHistory writer = createHistory(0, 0, timeNanos, checker, violations);
    AccessHistory reader = createHistory(1, -7_000_000_000L, timeNanos, checker, violations);

    writer.recordEnd(AccessHistory.Kind.OBSERVATION, ENTITY, writer.recordBegin(ENTITY, true), 1);
    timeNanos.addAndGet(gapNanos);
    reader.recordEnd(AccessHistory.Kind.OBSERVATION, ENTITY, reader.recordBegin(ENTITY, false), 0);
    reader.flushBatches(true);
    assertThat(checker.isComplete()).isFalse();
    writer.flushBatches(true);

    assertThat(checker.isComplete()).isTrue();
    assertThat(violations.getCount()).isEqualTo(expectedViolationCount);
  }

  /** The partition's clock is off by {@code offsetNanos}, which it knows to within 500 ns. */
  private static AccessHistory createHistory(
      int index,
      long offsetNanos,
      AtomicLong timeNanos,
      HistoryChecker checker,
      Violations violations) {
    var clock = new ReferenceClock();
    clock.addSample(
        timeNanos.get() + offsetNanos - 500, timeNanos.get(), timeNanos.get() + offsetNanos + 500);
    return new AccessHistory(
        new DirectPeers(
            new Partition(index, 2),
            clock,
            (receiverIndex, message) -> {
              if (receiverIndex == MeshLayout.getCheckingPartition(ENTITY, 2)) {
                checker.addBatch(index, AccessHistory.Batch.decode(message), violations);
              }
            }),
        () -> timeNanos.get() + offsetNanos);
  }

  private void applyWrites(int count) {
    world.addToField("entity/0", "state", "writeCount", count);
    world.addToField("entity/0", "state", "amountSum", count);
  }
}

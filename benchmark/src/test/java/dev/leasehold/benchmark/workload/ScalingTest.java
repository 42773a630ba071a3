package dev.leasehold.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.mesh.MeshProfile;
import dev.leasehold.benchmark.mesh.MeshWorkload;
import dev.leasehold.benchmark.world.WorldWorkload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the workloads and their partitions change with the scale. */
class ScalingTest {
  /** The checksums are those of version 0.4.0's generator. */
  @Test
  void generatesTheSameObjectsAsEarlierVersionsUpToScaleOne() {
    assertThat(sumChecksums(new WorldWorkload(0.01, 0, 0, false))).isEqualTo(178_042_640_765L);
    assertThat(sumChecksums(new MeshWorkload(MeshProfile.MESH, 0.01, 0)))
        .isEqualTo(134_139_716_090L);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 1.5, 10})
  void keepsTheBusiestEntityBelowTenThousandCallsPerSecond(double scale) {
    var distribution =
        new ZipfDistribution(
            (int) (252_000 * scale), Workload.ZIPF_EXPONENT, Workload.computeRankWidth(scale));
    var random = new SplittableRandom(1);

    long callCount =
        IntStream.range(0, (int) (200_000 * scale))
            .filter(_ -> distribution.drawRank(random) == 0)
            .count();

    assertThat(callCount).isBetween(7000L, 10_000L);
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "42, 9", "40000, 3", "40000, 200"})
  void givesEachPlayerOnePartitionAndItsOwnRandomNumbers(int playerCount, int partitionCount) {
    List<Long> expected = drawNumbers(new Partition(0, 1), playerCount);
    assertThat(expected).hasSize(playerCount);
    List<Long> actual = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      assertThat(actual.size() % Partition.PLAYERS_PER_GROUP).isZero();
      assertThat(actual.addAll(drawNumbers(new Partition(index, partitionCount), playerCount)))
          .isTrue();
    }
    assertThat(actual.equals(expected)).isTrue();
  }

  private static List<Long> drawNumbers(Partition partition, int playerCount) {
    return partition.createPlayers(
        playerCount,
        Collections.nCopies(playerCount, ""),
        new SplittableRandom(1),
        (_, _, random) -> random.nextLong());
  }

  private static long sumChecksums(Workload workload) {
    long sum = 0;
    for (int index = 0; index < workload.getChunkCount(); index++) {
      var checksum = new CRC32();
      checksum.update(workload.generateChunk(index));
      sum += checksum.getValue();
    }
    return sum;
  }
}

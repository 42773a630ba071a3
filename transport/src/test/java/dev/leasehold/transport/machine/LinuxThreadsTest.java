package dev.leasehold.transport.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxThreadsTest {
  private static final int NICE_FIELD_INDEX = 18;

  @Test
  void changesAffinityAndNiceValueOfOneThread() throws Exception {
    BitSet allCpus = LinuxThreads.getAffinity();
    BitSet firstCpu = CpuAffinity.selectCpus(allCpus, "0-0");
    try (var executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("scheduling").factory())) {
      executor.submit(() -> LinuxThreads.setAffinity(firstCpu)).get();
      List<Integer> threadIds = LinuxThreads.findThreadIds("scheduling");
      assertThat(threadIds).hasSize(1);
      LinuxThreads.setNiceValue(threadIds.getFirst(), 19);

      assertThat(executor.submit(LinuxThreads::getAffinity).get()).isEqualTo(firstCpu);
      String status =
          executor.submit(() -> Files.readString(Path.of("/proc/thread-self/stat"))).get();
      assertThat(status.split(" ", -1)[NICE_FIELD_INDEX]).isEqualTo("19");
    }
    assertThat(LinuxThreads.getAffinity()).isEqualTo(allCpus);
  }
}

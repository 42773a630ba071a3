package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each fuzz target without Jazzer: on the inputs that once failed, and on seeded mutations.
 */
class FuzzRegressionTest {
  static Set<String> listTargetNames() {
    return new TreeSet<>(Fuzzer.TARGETS.keySet());
  }

  @ParameterizedTest
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @MethodSource("listTargetNames")
  void handlesMalformedInput(String name, @TempDir Path directory) throws Exception {
    FuzzTarget target = Fuzzer.TARGETS.get(name).createTarget(directory);
    List<byte[]> seeds = target.createSeeds();
    List<byte[]> inputs = new ArrayList<>(seeds);
    inputs.addAll(readFindings(name));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < target.getMutationCount(); index++) {
      inputs.add(mutateInput(seeds.get(index % seeds.size()), random));
    }
    Set<Boolean> verdicts = new HashSet<>();
    for (byte[] input : inputs) {
      try {
        verdicts.add(Fuzzer.runInput(target, input));
      } catch (Exception | AssertionError e) {
        throw new AssertionError(name + " " + Base64.getEncoder().encodeToString(input), e);
      }
    }
    assertThat(verdicts).as("accepted and refused inputs").containsOnly(true, false);
  }

  /** Each line of the file has a target's name and an input in base64. */
  private static List<byte[]> readFindings(String name) throws IOException {
    try (InputStream input = FuzzRegressionTest.class.getResourceAsStream("findings.txt")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .map(line -> Base64.getDecoder().decode(line.substring(name.length() + 1)))
          .toList();
    }
  }

  private static byte[] mutateInput(byte[] seed, SplittableRandom random) {
    byte[] input =
        Arrays.copyOf(seed, random.nextInt(8) == 0 ? 1 + random.nextInt(seed.length) : seed.length);
    for (int count = random.nextInt(3); count >= 0; count--) {
      input[random.nextInt(input.length)] =
          random.nextBoolean() ? (byte) random.nextInt() : seed[random.nextInt(seed.length)];
    }
    return input;
  }
}

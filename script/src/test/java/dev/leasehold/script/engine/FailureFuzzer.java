package dev.leasehold.script.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Passes seeded random programs of changes, waits, failures, refunds and atomic blocks to {@link
 * FailureOracle}. Arguments: the first seed and the number of programs.
 */
public final class FailureFuzzer {
  /** Programs share a release, because creating one takes longer than running a program. */
  private static final int BATCH_SIZE = 100;

  private static final String PRELUDE = TestObject.readResource("failure-prelude.js");

  final Collection<String> differences = new ConcurrentLinkedQueue<>();
  final AtomicInteger programCount = new AtomicInteger();
  final AtomicInteger turnCount = new AtomicInteger();
  final AtomicInteger firstTurnFailureCount = new AtomicInteger();
  final AtomicInteger laterFailureCount = new AtomicInteger();
  final AtomicInteger atomicProgramCount = new AtomicInteger();

  public static void main(String[] arguments) {
    int firstSeed = Integer.parseInt(arguments[0]);
    FailureFuzzer fuzzer = new FailureFuzzer();
    fuzzer.checkSeeds(firstSeed, firstSeed + Integer.parseInt(arguments[1]));
    fuzzer.differences.forEach(System.out::println);
    System.out.printf(
        "%s programs ran %s turns. %s failed in their first turn and %s later, and %s began an atomic block or exchange. %d differ from Node.js.%n",
        fuzzer.programCount,
        fuzzer.turnCount,
        fuzzer.firstTurnFailureCount,
        fuzzer.laterFailureCount,
        fuzzer.atomicProgramCount,
        fuzzer.differences.size());
    System.exit(fuzzer.differences.isEmpty() ? 0 : 1);
  }

  void checkSeeds(int firstSeed, int endSeed) {
    IntStream.range(0, Math.ceilDiv(endSeed - firstSeed, BATCH_SIZE))
        .map(index -> firstSeed + index * BATCH_SIZE)
        .parallel()
        .forEach(seed -> checkBatch(seed, Math.min(endSeed, seed + BATCH_SIZE)));
  }

  /** Returns a type with a method {@code run<index>} for each index from {@code firstIndex} on. */
  static String createSource(int firstIndex, List<String> bodies) {
    return PRELUDE
        + "export default defineObject({ init, methods: { noop() {},\n"
        + IntStream.range(0, bodies.size())
            .mapToObj(
                index ->
                    "async run%d(ctx) {\n%s},\n".formatted(firstIndex + index, bodies.get(index)))
            .collect(Collectors.joining())
        + "} });";
  }

  private static String generateBody(int seed) {
    return "const { pay, createLocalFlag, createStateFlag, listPages } = createHelpers(ctx), trace = [];\n"
        + new ProgramGenerator("failure-grammar.txt", seed).generateStatements(4)
        + "return trace;";
  }

  private void checkBatch(int firstSeed, int endSeed) {
    List<String> bodies =
        IntStream.range(firstSeed, endSeed).mapToObj(FailureFuzzer::generateBody).toList();
    try (FailureOracle oracle = new FailureOracle(createSource(firstSeed, bodies))) {
      for (int seed = firstSeed; seed < endSeed; seed++) {
        FailureOracle.Comparison comparison = oracle.compareMethod("run" + seed, "{}", seed);
        countProgram(comparison.expected());
        if (comparison.difference() != null) {
          differences.add(bodies.get(seed - firstSeed) + "\n" + comparison.difference());
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void countProgram(List<String> lines) {
    Predicate<String> isFailure =
        line -> line.startsWith("refused") || line.startsWith("script_error");
    programCount.incrementAndGet();
    turnCount.addAndGet(lines.size() - 1);
    firstTurnFailureCount.addAndGet(isFailure.test(lines.getFirst()) ? 1 : 0);
    laterFailureCount.addAndGet(lines.stream().skip(1).anyMatch(isFailure) ? 1 : 0);
    atomicProgramCount.addAndGet(lines.toString().contains(" exchange") ? 1 : 0);
  }
}

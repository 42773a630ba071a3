package dev.leasehold.script.engine;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.state.StateJsonReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that seeded random programs give the same results in Node.js, compiled, interpreted, and
 * with a reload after every step. Arguments: the first seed, the number of programs, and the number
 * of threads. With one program, it also prints the source.
 */
public final class DifferentialFuzzer implements AutoCloseable {
  /** Programs share a release, because creating one takes longer than running a program. */
  private static final int BATCH_SIZE = 50;

  /** The second method finds the state that the first has left. */
  private static final List<String> METHODS = List.of("first", "second");

  private static final String PRELUDE = TestObject.readResource("fuzz-prelude.js");

  private final NodeProcess node;
  private final Totals totals;

  /** The results of all threads. */
  static final class Totals {
    final Collection<String> differences = new ConcurrentLinkedQueue<>();
    final AtomicInteger programCount = new AtomicInteger();
    final AtomicInteger skippedCount = new AtomicInteger();
    final AtomicInteger failedMethodCount = new AtomicInteger();
    final AtomicInteger uncompiledMethodCount = new AtomicInteger();
  }

  DifferentialFuzzer(Totals totals) throws IOException {
    this.totals = totals;
    node = new NodeProcess(PRELUDE + TestObject.readResource("fuzz-reference.js"));
  }

  public static void main(String[] arguments) throws InterruptedException {
    int firstSeed = Integer.parseInt(arguments[0]);
    int programCount = Integer.parseInt(arguments[1]);
    if (programCount == 1) {
      System.out.println(generateProgram(firstSeed));
    }
    Totals totals = new Totals();
    AtomicInteger nextSeed = new AtomicInteger(firstSeed);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      threads.add(
          Thread.ofPlatform()
              .start(
                  () -> {
                    try (DifferentialFuzzer fuzzer = new DifferentialFuzzer(totals)) {
                      fuzzer.checkSeeds(nextSeed, firstSeed + programCount);
                    } catch (IOException error) {
                      throw new UncheckedIOException(error);
                    }
                  }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    System.out.printf(
        "%s of %d programs ran, %s were compared with Node.js only in part, and %d differ. Of their methods, %s fail in Node.js too, and %s were not compiled.%n",
        totals.programCount,
        programCount,
        totals.skippedCount,
        totals.differences.size(),
        totals.failedMethodCount,
        totals.uncompiledMethodCount);
    System.exit(totals.differences.isEmpty() && totals.programCount.get() == programCount ? 0 : 1);
  }

  /** Takes batches from {@code nextSeed} until that reaches {@code endSeed}. */
  void checkSeeds(AtomicInteger nextSeed, int endSeed) throws IOException {
    for (int seed = nextSeed.getAndAdd(BATCH_SIZE);
        seed < endSeed;
        seed = nextSeed.getAndAdd(BATCH_SIZE)) {
      checkBatch(seed, Math.min(endSeed, seed + BATCH_SIZE));
    }
  }

  private static String generateProgram(int seed) {
    ProgramGenerator generator = new ProgramGenerator("fuzz-grammar.txt", seed);
    return METHODS.stream()
        .map(name -> "async %s%d(ctx) {\n%s},\n".formatted(name, seed, generator.generateBody()))
        .collect(Collectors.joining());
  }

  private void checkBatch(int firstSeed, int endSeed) throws IOException {
    List<String> programs =
        IntStream.range(firstSeed, endSeed).mapToObj(DifferentialFuzzer::generateProgram).toList();
    String source = createModule(String.join("", programs));
    try (ScriptEngine compiler = new GraalEngine(null, true);
        ScriptEngine interpreter = new GraalEngine(null, false)) {
      LoadedRelease compiled = TestObject.compile(compiler, source);
      LoadedRelease interpreted = interpreter.loadRelease(compiled.getRelease());
      totals.uncompiledMethodCount.addAndGet(
          ((GraalRelease) compiled).compiler.listInterpretedFunctions().size());
      for (int seed = firstSeed; seed < endSeed; seed++) {
        Map<String, TestObject> variants = new LinkedHashMap<>();
        variants.put("compiled", new TestObject(compiled, ReloadMode.NEVER));
        variants.put("interpreted", new TestObject(interpreted, ReloadMode.NEVER));
        variants.put("reloaded", new TestObject(compiled, ReloadMode.FROM_SNAPSHOTS));
        TestObject mixed = new TestObject(compiled, ReloadMode.FROM_DELTAS);
        mixed.host.releases.put(compiled.getRelease().number(), interpreted);
        variants.put("begun compiled and replayed in the interpreter", mixed);
        String program = programs.get(seed - firstSeed);
        String expected = node.runProgram(program);
        totals.programCount.incrementAndGet();
        totals.failedMethodCount.addAndGet(
            Collections.frequency(List.of(expected.split(" ")), "failed"));
        compareVariants(seed, expected, variants);
      }
    }
  }

  private static String createModule(String methods) {
    return PRELUDE
        + "const getTemplate = () => TEMPLATE;\n"
        + "export default defineObject({ methods: { showState: (ctx) => show(ctx.state),\n"
        + methods
        + "} });";
  }

  private void compareVariants(int seed, String expected, Map<String, TestObject> variants) {
    boolean isFirstVariant = true;
    for (Map.Entry<String, TestObject> variant : variants.entrySet()) {
      List<StepResult> replies = new ArrayList<>();
      for (String method :
          METHODS.stream().flatMap(name -> Stream.of(name + seed, "showState")).toList()) {
        replies.add(variant.getValue().run(HandlerKind.METHOD, method, "{}"));
      }
      String actual =
          replies.stream().map(DifferentialFuzzer::formatReply).collect(Collectors.joining(" "));
      int index = Arrays.mismatch(expected.toCharArray(), actual.toCharArray());
      int comparableLength =
          replies.stream()
              .takeWhile(reply -> !concernsRemovedContainer(reply))
              .mapToInt(reply -> formatReply(reply).length() + 1)
              .sum();
      if (index >= comparableLength && isFirstVariant) {
        // From this reply on, the other variants are compared with this one instead of Node.js.
        totals.skippedCount.incrementAndGet();
        expected = actual;
      } else if (index >= 0) {
        String difference =
            "seed %d, %s:%n  expected %s%n  actual   %s"
                .formatted(
                    seed, variant.getKey(), getExcerpt(expected, index), getExcerpt(actual, index));
        System.out.println(
            difference
                + replies.stream()
                    .filter(reply -> reply.failure() != null)
                    .map(reply -> "\n  failure  " + reply.failure().message().replace('\n', ' '))
                    .collect(Collectors.joining()));
        totals.differences.add(difference);
        return;
      }
      isFirstVariant = false;
    }
  }

  /** The reference lacks the rule that a removed container may hold only what can be saved. */
  private static boolean concernsRemovedContainer(StepResult reply) {
    return reply.failure() != null
        && reply
            .failure()
            .message()
            .matches("(?s)\\S*(\\[moved]|\\(removed from state\\)).*cannot be saved.*");
  }

  private static String getExcerpt(String text, int index) {
    return text.substring(Math.max(0, index - 50), Math.min(text.length(), index + 90));
  }

  private static String formatReply(StepResult reply) {
    if (reply.failure() == null) {
      return (String) StateJsonReader.parse(reply.result());
    }
    String message = reply.failure().message();
    return message.contains("Internal error") || message.contains("replayed") ? message : "failed";
  }

  @Override
  public void close() {
    node.close();
  }
}

package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.StepResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks that a seeded random program which conserves gold as plain JavaScript conserves it in the
 * engine too, or has dead letters that list at least the difference. One that succeeds there
 * without any refusal must leave the same accounts, or have a dead letter. Unlike {@link
 * DifferentialFuzzer}, it knows no rule for failed turns. Arguments: the first seed and the number
 * of programs. With one program, it also prints the source.
 */
public final class ConservationFuzzer {
  private static final int BATCH_SIZE = 100;
  private static final String PRELUDE = TestObject.readResource("conservation-prelude.js");
  private static final Failure REFUSAL = new Failure(ErrorCode.REFUSED, "callee", "callee", null);
  private static final Pattern AMOUNT =
      Pattern.compile("(?:\"amount\":|\"coins\":|gold |\\+= )(-?\\d+)");

  final Collection<String> violations = new ConcurrentLinkedQueue<>();

  /** The programs that conserve gold in Node.js, which are the only ones checked. */
  final AtomicInteger checkedCount = new AtomicInteger();

  final AtomicInteger reportedCount = new AtomicInteger();
  final AtomicInteger unbalancedCount = new AtomicInteger();

  /** Those that succeed in Node.js without any refusal. */
  final AtomicInteger successfulCount = new AtomicInteger();

  private record Outcome(
      long createdGold,
      String accounts,
      List<String> deadLetters,
      boolean hasAnyDeadLetter,
      boolean hasEngineError) {}

  /** What a program does as plain JavaScript. */
  record Reference(long createdGold, boolean hasSucceeded, boolean hasRefused, String accounts) {
    static NodeProcess startProcess() throws IOException {
      return new NodeProcess(PRELUDE + TestObject.readResource("conservation-reference.js"));
    }

    static Reference runProgram(NodeProcess node, String body) throws IOException {
      String[] fields = node.runProgram(body).split(" ", -1);
      return new Reference(
          Long.parseLong(fields[0]),
          Boolean.parseBoolean(fields[1]),
          Boolean.parseBoolean(fields[2]),
          fields[3]);
    }

    boolean handlesAllErrors() {
      return hasSucceeded && !hasRefused;
    }
  }

  /** Returns a type with a method {@code run<index>} for each index from {@code firstIndex} on. */
  static String createSource(int firstIndex, List<String> bodies) {
    return PRELUDE
        + "export default defineObject({ init: (ctx) => (ctx.balances.mint('gold', INITIAL_BALANCE), createState()), methods: { sumGold, listAccounts,\n"
        + IntStream.range(0, bodies.size())
            .mapToObj(
                index ->
                    "async run%d(ctx) {\n%s},\n".formatted(firstIndex + index, bodies.get(index)))
            .collect(Collectors.joining())
        + "} });";
  }

  public static void main(String[] arguments) {
    int firstSeed = Integer.parseInt(arguments[0]);
    int programCount = Integer.parseInt(arguments[1]);
    if (programCount == 1) {
      System.out.println(generateBody(firstSeed));
    }
    ConservationFuzzer fuzzer = new ConservationFuzzer();
    fuzzer.checkSeeds(firstSeed, firstSeed + programCount);
    fuzzer.violations.forEach(System.out::println);
    System.out.printf(
        "%s of %d programs conserve gold in Node.js, and %s succeed there without a refusal. Here %s have an ambiguous_cleanup dead letter, %s do not conserve it, and %d violate the rule.%n",
        fuzzer.checkedCount,
        programCount,
        fuzzer.successfulCount,
        fuzzer.reportedCount,
        fuzzer.unbalancedCount,
        fuzzer.violations.size());
    System.exit(fuzzer.violations.isEmpty() ? 0 : 1);
  }

  void checkSeeds(int firstSeed, int endSeed) {
    IntStream.range(0, Math.ceilDiv(endSeed - firstSeed, BATCH_SIZE))
        .map(index -> firstSeed + index * BATCH_SIZE)
        .parallel()
        .forEach(seed -> checkBatch(seed, Math.min(endSeed, seed + BATCH_SIZE)));
  }

  private static String generateBody(int seed) {
    return "const { pay, createLocalFlag, createStateFlag } = createHelpers(ctx);\n"
        + new ProgramGenerator("conservation-grammar.txt", seed).generateStatements(3);
  }

  private void checkBatch(int firstSeed, int endSeed) {
    String source =
        createSource(
            firstSeed,
            IntStream.range(firstSeed, endSeed)
                .mapToObj(ConservationFuzzer::generateBody)
                .toList());
    try (NodeProcess node = Reference.startProcess();
        ScriptEngine compiler = new GraalEngine(null, true);
        ScriptEngine interpreter = new GraalEngine(null, false)) {
      LoadedRelease compiled = TestObject.compile(compiler, source);
      LoadedRelease interpreted = interpreter.loadRelease(compiled.getRelease());
      for (int seed = firstSeed; seed < endSeed; seed++) {
        Reference reference = Reference.runProgram(node, generateBody(seed));
        if (reference.createdGold == 0) {
          TestObject mixed = new TestObject(compiled, ReloadMode.FROM_DELTAS);
          mixed.host.releases.put(compiled.getRelease().number(), interpreted);
          checkOutcomes(
              seed,
              reference,
              runProgram(new TestObject(compiled, ReloadMode.NEVER), seed),
              runProgram(mixed, seed));
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void checkOutcomes(int seed, Reference reference, Outcome compiled, Outcome replayed) {
    successfulCount.addAndGet(reference.handlesAllErrors() ? 1 : 0);
    checkedCount.incrementAndGet();
    reportedCount.addAndGet(compiled.deadLetters.isEmpty() ? 0 : 1);
    unbalancedCount.addAndGet(compiled.createdGold == 0 ? 0 : 1);
    if (isViolation(reference, compiled) || isViolation(reference, replayed)) {
      violations.add(
          "seed %d:%n%s  Node.js: %s%n  compiled: %s%n  replayed in the interpreter: %s"
              .formatted(seed, generateBody(seed), reference, compiled, replayed));
    }
  }

  private static boolean isViolation(Reference reference, Outcome outcome) {
    long listedGold = listAmounts(outcome.deadLetters).map(Math::abs).sum();
    return outcome.hasEngineError
        || Math.abs(outcome.createdGold) > listedGold
        || (reference.handlesAllErrors()
            && !outcome.hasAnyDeadLetter
            && !outcome.accounts.equals(reference.accounts));
  }

  private static Outcome runProgram(TestObject object, int seed) {
    List<String> messages = new ArrayList<>();
    List<StepResult> results = new ArrayList<>(List.of(object.start("run" + seed)));
    while (!object.host.operations.isEmpty()) {
      TestHost.Operation operation = object.host.operations.getFirst();
      messages.add(new String(operation.arguments(), UTF_8));
      results.add(
          operation.target().equals("refuser/1")
              ? object.rejectOperation(0, REFUSAL)
              : object.completeOperation(0));
    }
    messages.addAll(object.host.effects);
    return new Outcome(
        Long.parseLong(object.call("sumGold")) + listAmounts(messages).sum(),
        object.call("listAccounts"),
        object.listAmbiguousCleanups(),
        !object.unhandledFailures.isEmpty(),
        results.toString().matches("(?s).*(Internal error|replayed).*"));
  }

  private static LongStream listAmounts(List<String> texts) {
    return AMOUNT
        .matcher(texts.toString())
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)));
  }
}

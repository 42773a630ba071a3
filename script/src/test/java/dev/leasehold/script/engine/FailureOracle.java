package dev.leasehold.script.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.StepResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the methods of one module with Node.js, turn by turn: the reply, state, balance, effects
 * and outstanding operations. Each method runs compiled, interpreted, with a reload after every
 * step, and with reloads at random awaits.
 */
final class FailureOracle implements AutoCloseable {
  private static final Failure REFUSAL = new Failure(ErrorCode.REFUSED, "callee", "callee", null);
  private static final int ORDER_LENGTH = 7;

  private final NodeProcess node = new NodeProcess(TestObject.readResource("failure-oracle.js"));
  private final ScriptEngine compiler = new GraalEngine(null, true);
  private final ScriptEngine interpreter = new GraalEngine(null, false);
  private final LoadedRelease compiled;
  private final LoadedRelease interpreted;

  /**
   * @param expected one line for each turn in Node.js, and one about unhandled rejections
   * @param difference null if each variant gave those lines
   */
  record Comparison(List<String> expected, @Nullable String difference) {}

  FailureOracle(String source) throws IOException {
    node.runProgram("load " + source);
    compiled = TestObject.compile(compiler, source);
    interpreted = interpreter.loadRelease(compiled.getRelease());
  }

  /** With the {@code seed} 0, operations complete in their order, and otherwise in a random one. */
  Comparison compareMethod(String method, String arguments, int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int[] order = seed == 0 ? new int[1] : random.ints(ORDER_LENGTH, 0, 12).toArray();
    String request = "[\"%s\", %s, %s]".formatted(method, arguments, Arrays.toString(order));
    List<String> expected = List.of(node.runProgram(request.replace('\'', '"')).split("\t", -1));
    Map<String, TestObject> variants = new LinkedHashMap<>();
    variants.put("compiled", new TestObject(compiled, ReloadMode.NEVER));
    variants.put("interpreted", new TestObject(interpreted, ReloadMode.NEVER));
    variants.put("reloaded at each step", new TestObject(compiled, ReloadMode.FROM_SNAPSHOTS));
    TestObject mixed = new TestObject(compiled, ReloadMode.NEVER);
    mixed.host.releases.put(compiled.getRelease().number(), interpreted);
    variants.put("replayed in the interpreter at random awaits", mixed);
    for (var variant : variants.entrySet()) {
      TestObject object = variant.getValue();
      List<String> actual =
          runMethod(
              object, method, arguments, order, () -> object.equals(mixed) && random.nextBoolean());
      if (!actual.equals(expected)) {
        return new Comparison(
            expected,
            "%s %s, %s:%n  Node.js:%n    %s%n  engine:%n    %s"
                .formatted(
                    method,
                    arguments,
                    variant.getKey(),
                    String.join("\n    ", expected),
                    String.join("\n    ", actual)));
      }
    }
    return new Comparison(expected, null);
  }

  private static List<String> runMethod(
      TestObject object,
      String method,
      String arguments,
      int[] order,
      BooleanSupplier shouldReload) {
    List<String> lines = new ArrayList<>();
    List<TestHost.Operation> operations = object.host.operations;
    StepResult step = object.start(HandlerKind.METHOD, method, arguments);
    for (int turnIndex = 0; ; turnIndex++) {
      lines.add(describeTurn(object, step));
      if (step.finished()) {
        break;
      } else if (shouldReload.getAsBoolean()) {
        object.reload();
      }
      int index = order[turnIndex % order.length] % operations.size();
      step =
          operations.get(index).target().equals("refuser/1")
              ? object.rejectOperation(index, REFUSAL)
              : object.completeOperation(index);
    }
    lines.add("unhandled: " + !object.unhandledFailures.isEmpty());
    return lines;
  }

  private static String describeTurn(TestObject object, StepResult step) {
    TestHost host = object.host;
    String effects =
        host.effects.stream()
            .filter(effect -> !effect.startsWith("exchange "))
            .collect(Collectors.joining(","));
    host.effects.clear();
    return String.join(
        " ; ",
        describeReply(step),
        new String(object.instance.getStateJson(), UTF_8),
        Long.toString(host.balance),
        effects,
        host.operations.stream()
            .map(
                operation ->
                    operation.target()
                        + " "
                        + (operation.arguments() == null
                            ? "exchange"
                            : new String(operation.arguments(), UTF_8)))
            .collect(Collectors.joining(",")));
  }

  private static String describeReply(StepResult step) {
    Failure failure = step.failure();
    if (failure == null) {
      return step.result() == null ? "-" : new String(step.result(), UTF_8);
    } else if (failure.code() == ErrorCode.REFUSED) {
      return "refused " + failure.reason();
    }
    return failure.message().matches("(?s).*(Internal error|replayed).*")
        ? failure.message()
        : "script_error";
  }

  @Override
  public void close() {
    node.close();
    compiler.close();
    interpreter.close();
  }
}

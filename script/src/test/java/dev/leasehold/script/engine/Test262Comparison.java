package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.graal.FunctionCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs tests of the ECMAScript conformance suite as the bodies of handlers, once compiled and once
 * interpreted, and lists those whose outcomes differ. Arguments: a checkout of tc39/test262, and
 * directories under its {@code test/}. See script/README.md.
 */
public final class Test262Comparison {
  private static final int BATCH_SIZE = 150;
  private static final Pattern INCLUDES = Pattern.compile("includes: \\[(.*)]");

  /**
   * Tests that cannot be the body of a strict function, or that the compiler would leave to the
   * interpreter.
   */
  private static final Pattern EXCLUDED =
      Pattern.compile(
          "negative:|noStrict|flags: \\[.*(module|raw)|\\$262|\\beval\\(|tail-call|generators|async-iteration|function ?\\*|\\bclass( \\w+)? ?(\\{|extends)|explicit-resource|dynamic-import|resizable-arraybuffer");

  private final Path checkout;
  private final Map<String, Integer> outcomeCounts = new TreeMap<>();

  private record TestCase(Path path, String source) {}

  private Test262Comparison(Path checkout) {
    this.checkout = checkout;
  }

  public static void main(String[] arguments) throws IOException {
    var comparison = new Test262Comparison(Path.of(arguments[0]));
    Map<String, List<TestCase>> testsByIncludes = new TreeMap<>();
    for (String directory : List.of(arguments).subList(1, arguments.length)) {
      try (Stream<Path> files =
          Files.walk(comparison.checkout.resolve("test").resolve(directory))) {
        for (Path file : files.filter(path -> path.toString().endsWith(".js")).sorted().toList()) {
          String source = Files.readString(file);
          Matcher includes = INCLUDES.matcher(source);
          if (source.contains("---*/") && !EXCLUDED.matcher(source).find()) {
            testsByIncludes
                .computeIfAbsent(includes.find() ? includes.group(1) : "", _ -> new ArrayList<>())
                .add(new TestCase(file, source.substring(source.indexOf("---*/") + 5)));
          }
        }
      }
    }
    for (var group : testsByIncludes.entrySet()) {
      String harness = comparison.readHarness(group.getKey());
      group.getValue().stream()
          .gather(java.util.stream.Gatherers.windowFixed(BATCH_SIZE))
          .forEach(batch -> comparison.runBatch(harness, batch));
    }
    System.out.println(comparison.outcomeCounts);
  }

  private String readHarness(String includes) throws IOException {
    StringBuilder harness = new StringBuilder();
    for (String name : ("sta.js,assert.js," + includes).split(",", -1)) {
      harness.append(
          name.isEmpty()
              ? ""
              : Files.readString(checkout.resolve("harness").resolve(name.strip())));
    }
    return harness.toString();
  }

  private void runBatch(String harness, List<TestCase> tests) {
    StringBuilder source =
        new StringBuilder(harness).append("export default defineObject({ methods: {");
    for (int index = 0; index < tests.size(); index++) {
      String body = tests.get(index).source;
      body =
          body.contains("$DONE")
              ? "return new Promise((pass$, fail$) => { const $DONE = (error) => error ? fail$(error) : pass$();"
                  + body
                  + "\n});"
              : body;
      source.append(
          "compiled%1$d() { %2$s \n}, interpreted%1$d() { arguments; %2$s \n},"
              .formatted(index, body));
    }
    try (ScriptEngine engine = ScriptEngine.create(ScriptLimits.DEFAULT, _ -> {})) {
      GraalRelease release = (GraalRelease) TestObject.compile(engine, source + "} });");
      release.compiler.listInterpretedFunctions().stream()
          .filter(entry -> entry.matches(".*(class files|parser|Node).*"))
          .forEach(System.out::println);
      for (int index = 0; index < tests.size(); index++) {
        outcomeCounts.merge(compareOutcomes(release, tests.get(index), index), 1, Integer::sum);
      }
    } catch (RuntimeException | LinkageError | AssertionError error) {
      if (tests.size() == 1) {
        System.out.println(tests.getFirst().path + " was not loaded: " + error);
        outcomeCounts.merge("not loaded", 1, Integer::sum);
      } else {
        runBatch(harness, tests.subList(0, tests.size() / 2));
        runBatch(harness, tests.subList(tests.size() / 2, tests.size()));
      }
    }
  }

  private static String compareOutcomes(GraalRelease release, TestCase test, int index) {
    var invocation =
        new Invocation(HandlerKind.METHOD, "compiled" + index, new byte[0], null, null);
    if (release
        .realm
        .getCode(release.findType("test").findEntryPoint(invocation).function())
        .equals(FunctionCode.INTERPRETED)) {
      return "not compiled";
    }
    TestObject object = new TestObject(release, ReloadMode.NEVER);
    Failure compiled = object.start("compiled" + index).failure();
    Failure interpreted = object.start("interpreted" + index).failure();
    if ((compiled == null) == (interpreted == null)) {
      return compiled == null ? "both pass" : "both fail";
    }
    String outcome = compiled == null ? "only the interpreter fails" : "only compiled code fails";
    System.out.println(
        test.path
            + ": "
            + outcome
            + ": "
            + (compiled == null ? interpreted : compiled).message().lines().findFirst().orElse(""));
    return outcome;
  }
}

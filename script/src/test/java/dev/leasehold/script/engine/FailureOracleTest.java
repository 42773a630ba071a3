package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Failing handlers leave what they leave in Node.js. See {@link FailureOracle}. */
@Tag("compiler")
class FailureOracleTest {
  private static final Pattern CASE_NAME = Pattern.compile("(?m)^  (?:async )?(\\w+)(?::|\\()");
  private static final Pattern METHOD_NAME =
      Pattern.compile("(?m)^    (?:async )?(\\w+)(?::|\\(ctx.*\\{$)");

  /** Only the runtime can end these. */
  private static final Set<String> ENDLESS_CASES = Set.of("releaseInEndlessLoop");

  private static final String RECOVERY_TEMPLATE =
      """
      const ask = () => ctx.call("echo/1", "echo", { isAccepted: %s, status: "%s" });
      const earlier = ctx.sleep(1).then(() => ctx.sleep(1));
      const loot = async () => { try { %s; ctx.balances.mint("gold", 50); throw new Error("failed"); } finally { %s; } };
      const handle = async (error) => { %s; };
      %s;
      """;
  private static final List<String> HANDLERS =
      List.of(
          "",
          "throw error",
          "error.details.reason",
          "await ask(); 'x'.repeat(-1)",
          "refuse('no', (await ask()).status.trim())",
          "if ((await ask()).isAccepted) throw error; else refuse('no')",
          "ctx.send('log/1', (await ask()).status)",
          "if (!(await ask()).isAccepted) throw error",
          "if ((await ask()).status !== 'ok') throw error");
  private static final List<String> CALLERS =
      List.of(
          "await loot().catch(handle)",
          "try { await loot(); } catch (error) { await handle(error); }",
          "await handle((await Promise.allSettled([loot(), earlier]))[0].reason)");

  private final List<String> differences = new ArrayList<>();

  @AfterEach
  void assertNoDifference() {
    assertThat(differences).isEmpty();
  }

  private static List<String> listNames(Pattern pattern, String source, String start, String end) {
    int startIndex = source.indexOf(start);
    return pattern
        .matcher(source.substring(startIndex, source.indexOf(end, startIndex)))
        .results()
        .map(match -> match.group(1))
        .filter(name -> !ENDLESS_CASES.contains(name))
        .toList();
  }

  /** Node.js has other random numbers. */
  private static String readSource(String name) {
    return TestObject.readResource(name).replace("Math.random()", "0.5");
  }

  private void compareMethod(FailureOracle oracle, String method, String arguments, int seed)
      throws IOException {
    String difference = oracle.compareMethod(method, arguments, seed).difference();
    if (difference != null) {
      differences.add(difference);
    }
  }

  @Test
  void matchesNodeJsForGeneratedPrograms() {
    int programCount = 400;
    FailureFuzzer fuzzer = new FailureFuzzer();
    fuzzer.checkSeeds(0, programCount);
    differences.addAll(fuzzer.differences);
    assertThat(fuzzer.programCount).hasValue(programCount);
    assertThat(
            List.of(
                fuzzer.firstTurnFailureCount, fuzzer.laterFailureCount, fuzzer.atomicProgramCount))
        .allSatisfy(
            count -> assertThat(count).hasValueBetween(programCount / 20, programCount * 9 / 10));
  }

  @Test
  void matchesNodeJsForRefundsInEachAccount() throws IOException {
    String source = readSource("refunds.js");
    List<String> names = listNames(CASE_NAME, source, "const CASES", "\n};");
    List<String> accounts = listNames(CASE_NAME, source, "const ACCOUNTS", "\n};");
    assertThat(names).hasSize(164);
    assertThat(accounts).hasSize(11);
    try (FailureOracle oracle = new FailureOracle(source)) {
      for (String name : names) {
        for (int index = 0; index < accounts.size(); index++) {
          String arguments = "{'name':'%s','account':'%s'}".formatted(name, accounts.get(index));
          compareMethod(oracle, "runCase", arguments, index);
        }
      }
      compareMethod(oracle, "resetLevel", "{}", 0);
      compareMethod(oracle, "leaveQueue", "{}", 0);
    }
  }

  @Test
  void matchesNodeJsForCleanups() throws IOException {
    String source =
        readSource("failed-turns.js")
            .replace(
                "{ entries: [] }",
                "{ entries: [], account: { gold: 10, debt: 1, items: [], orders: new SortedMap() } }");
    List<String> names = listNames(METHOD_NAME, source, "methods: {", "\n});");
    assertThat(names).hasSizeGreaterThan(40);
    try (FailureOracle oracle = new FailureOracle(source)) {
      for (String name : names) {
        compareMethod(oracle, name, "{'isRefusal':true,'isFirstTurn':true}", 0);
        compareMethod(oracle, name, "{'isRefusal':false,'isFirstTurn':false}", 1);
      }
    }
  }

  @Test
  void matchesNodeJsForEachFormOfRecovery() throws IOException {
    List<String> bodies = new ArrayList<>();
    for (String start : List.of("", "await ask()")) {
      for (String cleanup : List.of("await earlier", "(await ask()).status.trim()")) {
        for (String handler : HANDLERS) {
          for (String caller : CALLERS) {
            bodies.add(RECOVERY_TEMPLATE.formatted(true, "ok", start, cleanup, handler, caller));
            bodies.add(RECOVERY_TEMPLATE.formatted(false, "no", start, cleanup, handler, caller));
          }
        }
      }
    }
    try (FailureOracle oracle = new FailureOracle(FailureFuzzer.createSource(0, bodies))) {
      for (int index = 0; index < bodies.size(); index++) {
        compareMethod(oracle, "run" + index, "{}", 0);
      }
    }
  }
}

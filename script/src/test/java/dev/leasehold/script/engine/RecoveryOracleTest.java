package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.engine.ConservationFuzzer.Reference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Mints, throws and awaits in a {@code finally}, under each form of {@code catch}. The mint must
 * stay exactly if the program succeeds as plain JavaScript, or awaits after {@code
 * Promise.allSettled} has handled the error. A dead letter excuses a difference only if a {@code
 * catch} decides by a response, or if the program fails directly after {@code Promise.allSettled}.
 */
@Tag("compiler")
class RecoveryOracleTest {
  private static final String TEMPLATE =
      """
      const ask = () => ctx.call("echo/1", "echo", { isAccepted: %s, status: "%s" });
      const earlier = ctx.sleep(1).then(() => ctx.sleep(1));
      const loot = async () => { try { %s; ctx.balances.mint("gold", 50); throw new Error("failed"); } finally { %s; } };
      const handle = async (error) => { %s; };
      %s;
      """;
  private static final Pattern AWAITING_HANDLER = Pattern.compile("const handle = .*await ");
  private static final List<String> STARTS = List.of("", "await ask()");
  private static final List<String> CLEANUPS =
      List.of("await earlier", "(await ask()).status.trim()");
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

  /** Each program is followed by the same one with negative responses. */
  private static List<String> listPrograms() {
    List<String> bodies = new ArrayList<>();
    for (String start : STARTS) {
      for (String cleanup : CLEANUPS) {
        for (String handler : HANDLERS) {
          for (String caller : CALLERS) {
            bodies.add(TEMPLATE.formatted(true, "ok", start, cleanup, handler, caller));
            bodies.add(TEMPLATE.formatted(false, "no", start, cleanup, handler, caller));
          }
        }
      }
    }
    return bodies;
  }

  @Test
  void keepsMintExactlyIfProgramSucceedsInNodeJs() throws IOException {
    List<String> bodies = listPrograms();
    List<Boolean> successes = new ArrayList<>();
    try (NodeProcess node = Reference.startProcess()) {
      for (String body : bodies) {
        successes.add(Reference.runProgram(node, body).hasSucceeded());
      }
    }
    assertThat(successes).contains(true, false);
    LoadedRelease release = TestObject.compile(ConservationFuzzer.createSource(0, bodies));
    SoftAssertions assertions = new SoftAssertions();
    for (int index = 0; index < bodies.size(); index++) {
      TestObject object = new TestObject(release, ReloadMode.NEVER);
      Failure failure = object.run(HandlerKind.METHOD, "run" + index, "{}").failure();
      boolean isSettled = bodies.get(index).contains("allSettled");
      boolean awaitsAfterJoin = isSettled && AWAITING_HANDLER.matcher(bodies.get(index)).find();
      boolean keepsMint = successes.get(index) || awaitsAfterJoin;
      boolean dependsOnResponse = !successes.get(index).equals(successes.get(index ^ 1));
      boolean mayDiffer = isSettled ? !keepsMint : dependsOnResponse;
      if (!mayDiffer || object.listAmbiguousCleanups().isEmpty()) {
        assertions
            .assertThat(object.call("sumGold"))
            .as("%s%s %s", bodies.get(index), failure, object.unhandledFailures)
            .isEqualTo(keepsMint ? "50" : "0");
      }
    }
    assertions.assertAll();
  }
}

package dev.leasehold.script.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.script.ScriptEngine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptChangeCheckTest {
  private static final String LIBRARY =
      """
      import { refuse as fail } from "leasehold";
      export function requireLevel({ state }, level = 1) {
        if (state.level < level) fail("low_level");
      }
      export const addItem = (bag, item) => bag.push(item);
      export async function fetchPrice(ctx) {
        return ctx.call("shop/1", "getPrice");
      }
      export const withLog = (handler) => (ctx, args) => handler(ctx, args);
      """;

  private static Map<String, String> createSources(String definition) {
    return Map.of(
        "scripts/lib/rules.js",
        LIBRARY,
        "scripts/player.js",
        """
        import { defineObject, refuse } from "leasehold";
        import * as rules from "./lib/rules.js";
        import { addItem, fetchPrice, withLog } from "./lib/rules.js";
        export default defineObject({ %s });
        """
            .formatted(definition));
  }

  /** In {@code body}, WAIT, WRITE and FAIL stand for statements. */
  private static List<ReleaseError> checkBody(String body) {
    String code =
        body.replace("WAIT", "await ctx.sleep(1)")
            .replace("WRITE", "ctx.state.level += 1")
            .replace("FAIL", "refuse('no')");
    Map<String, String> sources =
        createSources("methods: { async run(ctx, args) {\n" + code + "\n} }");
    ScriptEngine.validate(sources);
    return KeptChangeCheck.listErrors(sources);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WAIT; WRITE; FAIL",
        "WAIT; WRITE; if (args.x) throw new Error()",
        "WAIT; WRITE; ctx.balances.burn('gold', 12)",
        "WAIT; ctx.balances.burn('gold', 1); ctx.balances.burn('gems', 1)",
        "try { WAIT; ctx.balances.mint('gold', 5); FAIL } finally { ctx.state.isBusy = false }",
        "try { WAIT; WRITE; FAIL } catch (error) { console.log(error); throw error }",
        "try { WRITE; FAIL } finally { WAIT }",
        "WAIT; try { WRITE; FAIL } catch {} FAIL",
        "if (args.x) WAIT; if (args.y) WRITE; return args.z ?? FAIL",
        "WAIT; ctx.send('bank/1', 'add'); FAIL",
        "WAIT; ctx.state = {}; FAIL",
        "WAIT; delete ctx.state.items[args.key]; FAIL",
        "WAIT; Object.assign(ctx.state.stats, args); FAIL",
        "const { state: { bag }, balances } = ctx; WAIT; bag.items.push(1); balances.burn('gold', 1)",
        "const order = ctx.state.orders.get(args.id) ?? FAIL; WAIT; order.count--; FAIL",
        "WAIT; for (const unit of Object.values(ctx.state.units)) { if (!unit.hp) FAIL; unit.hp-- }",
        "WAIT; ctx.state.units.filter(Boolean).forEach((unit) => { if (!unit.hp) FAIL; unit.hp-- })",
        "for (;;) { if (args.x) FAIL; WAIT; WRITE }",
        "WAIT; switch (args.x) { case 1: WRITE; case 2: FAIL }",
        "WAIT; outer: for (;;) { for (;;) { WRITE; break outer } } FAIL",
        "for await (const page of args.pages) { WRITE; FAIL }",
        "WAIT; WRITE; await null; FAIL",
        "WAIT; WRITE; await (async () => {})(); FAIL",
        "await fetchPrice(ctx); addItem(ctx.state.bag, 1); rules.requireLevel(ctx, 3)",
        "await Promise.all([fetchPrice(ctx), fetchPrice(ctx)]); WRITE; FAIL",
        "await Promise.all([1, 2].map(async () => { WAIT; WRITE; FAIL }))",
        "return ctx.sleep(1).then(() => { WRITE }).then(() => FAIL)",
        "await ctx.atomic(() => {}); WRITE; FAIL",
        "function pay() { WRITE } WAIT; pay(); FAIL"
      })
  void refusesFailureAfterLaterWrite(String body) {
    assertThat(checkBody(body)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WRITE; FAIL; WAIT",
        "WRITE; WAIT; FAIL",
        "WAIT; WRITE; WAIT; FAIL",
        "WAIT; WRITE; await fetchPrice(ctx); FAIL",
        "WAIT; if (args.x) FAIL; WRITE",
        "WAIT; ctx.balances.burn('gold', 12); WRITE",
        "WAIT; if (args.x) { WRITE; return } FAIL",
        "WAIT; if (args.x) WRITE; else FAIL",
        "WAIT; switch (args.x) { case 1: WRITE; break; default: FAIL }",
        "WAIT; await ctx.atomic(() => { WRITE; FAIL })",
        "WAIT; await ctx.exchange(() => ({ commit() { WRITE; FAIL } }))",
        "WRITE; try { WAIT } catch (error) { WRITE; throw error }",
        "WRITE; try { WAIT; FAIL } finally { WRITE }",
        "WRITE; try { FAIL } finally { WAIT }",
        "try { WAIT } finally { WRITE } FAIL",
        "WAIT; try { WRITE; FAIL } catch {}",
        "await ctx.sleep(1).catch((error) => { WRITE; throw error })",
        "await (async () => { WAIT; WRITE; FAIL })().catch(() => {})",
        "WAIT; const ids = ctx.state.ids.slice(); ids.sort(); FAIL",
        "WAIT; const copy = { ...ctx.state.stats }; copy.hp = 1; FAIL",
        "WAIT; let { level } = ctx.state; level++; addItem([], level); FAIL",
        "const bag = ctx.state.bag; WAIT; { const bag = []; bag.push(1) } FAIL",
        "for (const id of args.ids) { const reply = await ctx.call(id, 'get'); if (!reply) FAIL; WRITE }",
        "(async () => { WAIT; WRITE })(); FAIL",
        "const visit = (depth) => depth && visit(depth - 1); WAIT; visit(3); FAIL",
        "WAIT; WRITE;\n//! keep-changes\nFAIL",
        "WAIT;\nWRITE; //! keep-changes\nFAIL"
      })
  void acceptsHandlerThatKeepsNoUnintendedChange(String body) {
    assertThat(checkBody(body)).isEmpty();
  }

  @Test
  void namesLinesOfHandlerAndThreeRemedies() {
    assertThat(checkBody("WAIT;\naddItem(ctx.state.bag, 1);\nrules.requireLevel(ctx);"))
        .singleElement()
        .extracting(ReleaseError::format)
        .asString()
        .startsWith("scripts/player.js:7: ")
        .contains("scripts/player.js:6", "Check before", "ctx.atomic", "//! keep-changes")
        .endsWith("rules.requireLevel(ctx);");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tick: %s", "onConnect: %s", "methods: { ...{ run: withLog(%s) } }"})
  void checksEachKindOfHandler(String definition) {
    String handler =
        "async (context) => { await context.sleep(1); context.emit('x'); refuse('no'); }";
    assertThat(KeptChangeCheck.listErrors(createSources(definition.formatted(handler)))).hasSize(1);
  }

  @Test
  void listsOnlyHandlersThatReachMarker() {
    String definition = "methods: { first() {\n//! keep-changes\nrefuse('no'); },\nsecond() {} }";
    assertThat(KeptChangeCheck.findIntents(createSources(definition)).keySet())
        .containsExactly("scripts/player.js:first");
  }

  @Test
  void endsForExponentiallyManyCalls() {
    StringBuilder body = new StringBuilder("const f0 = () => {};");
    for (int index = 1; index < 40; index++) {
      body.append(
          "const f%d = () => { %s };".formatted(index, "f%d();".formatted(index - 1).repeat(10)));
    }
    assertThat(checkBody(body + "WAIT; WRITE; if (args.x) FAIL; f39()")).hasSize(1);
  }
}

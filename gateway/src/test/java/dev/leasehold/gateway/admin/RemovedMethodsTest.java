package dev.leasehold.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedMethodsTest {
  private static final RemovedMethods REMOVED =
      RemovedMethods.compareTypes(
          List.of(createType("town", "addTower", "getSize"), createType("mine", "dig", "getDepth")),
          new ReleaseManifest(List.of(createType("town", "completeTower", "getSize"))));

  @Test
  void listsRenamedMethodsAndThoseOfRemovedTypes() {
    assertThat(REMOVED.methods())
        .map(Object::toString)
        .containsExactly("town.addTower", "mine.dig", "mine.getDepth");
  }

  @Test
  void searchesOnlyModulesThatTheTypeImports() {
    Map<String, String> sources =
        Map.of(
            "scripts/player.ts",
                "import { build } from '#lib';\n//# leaseholdImports=%23lib:scripts/lib/index.ts",
            "scripts/lib/index.ts", "export*from\"./build.js\";",
            "scripts/lib/build.js",
                "import './index.js'; export const build = (ctx) => ctx.send('town/1', 'addTower');",
            "scripts/npc.js", "const addTower = 'getSize';");

    assertThat(REMOVED.findPossibleUse(sources, "player"))
        .contains("names the removed method town.addTower");
    assertThat(REMOVED.findPossibleUse(sources, "npc")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"c.send(c.id, 'add' + k)", "c.send(c.id, 'addTower')"})
  void searchesImportedPackage(String statement) {
    Map<String, String> sources =
        Map.of(
            "scripts/town.js",
            "import { build } from 'builder';",
            ModulePaths.PACKAGE_DIRECTORY + "builder.js",
            "export const build = (c, k) => " + statement,
            "scripts/npc.js",
            "");

    assertThat(REMOVED.findPossibleUse(sources, "town").orElseThrow()).endsWith("town.addTower");
    assertThat(REMOVED.findPossibleUse(sources, "npc")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ctx.setTimer('construction', 100, 'add' + kind)",
        "ctx.setTimer('construction', Math.max(1, 2), `add${kind}`, {})",
        "await ctx.call(getTown(ctx, 'north'), args.method)",
        "ctx.send(['town/1', 'town/2'], 'add' + 'Tower')",
        "ctx.send('town/)', /* ) */ method)",
        "ctx['send'](ctx.id, method)",
        "const { send } = ctx; send(ctx.id, method)",
        "ctx.send(...message)",
        "ctx.exchange(() => ({ calls: [{ object, method: 'add' + kind }] }))",
        "ctx.exchange(() => ({ calls: [{ object, method: 'getSize' }, { object: other, method }] }))",
        "ctx.exchange(() => ({ calls: args.legs }))",
        "const post = ctx.send; post(ctx.id, method)",
        "const post = ctx['setTimer'].bind(ctx)",
        "Reflect.apply(context.call, context, message)",
        "ctx[isUrgent ? 'call' : 'send'](ctx.id, method)",
        "const { id, send: post } = ctx; post(id, method)",
        "const { send } = ctx, post = send",
        "function notify({ call: ask, id }, { method }) { return ask(id, method) }"
      })
  void findsComputedName(String source) {
    assertThat(REMOVED.findPossibleUse(Map.of("scripts/town.js", source), "town").orElseThrow())
        .startsWith("computes a method name in ")
        .endsWith("the removed method town.addTower");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ctx.setTimer(`timer${index}`, delays[index], 'getSize', { kind })",
        "ctx.send([first, second].map((id) => `town/${id}`),\n  \"getSize\",\n)",
        "await ctx.callService(service, method); recall(first, second)",
        "ctx.exchange(() => ({ calls: ids.map((object) => ({ object, method: 'getSize' })) }))",
        "ctx.state = { calls: 0 }; ctx.exchange(() => ({ moves }))",
        "Object.prototype.hasOwnProperty.call(state, key)",
        "const methods = { async send(ctx, { text }) {} }",
        "export default defineObject({ methods: { send: sendMail, call } });",
        "ctx.state.call = ctx.callId ?? ctx.caller; ctx['send'](ctx.id, 'getSize')"
      })
  void acceptsCodeWithLiteralNamesOfKeptMethods(String source) {
    assertThat(REMOVED.findPossibleUse(Map.of("scripts/town.js", source), "town")).isEmpty();
  }

  private static TypeManifest createType(String name, String method, String query) {
    return new TypeManifest(name, List.of(method), List.of(query), 1, 0, true, Map.of(), List.of());
  }
}

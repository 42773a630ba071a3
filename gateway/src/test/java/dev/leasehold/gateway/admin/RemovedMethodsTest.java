package dev.leasehold.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

    assertThat(REMOVED.findNamedMethod(sources, "player"))
        .contains(new RemovedMethods.Method("town", "addTower"));
    assertThat(REMOVED.findNamedMethod(sources, "npc")).isEmpty();
  }

  private static TypeManifest createType(String name, String method, String query) {
    return new TypeManifest(name, List.of(method), List.of(query), 1, 0, true, Map.of(), List.of());
  }
}

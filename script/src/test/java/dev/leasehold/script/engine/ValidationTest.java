package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.ReleaseError;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.ScriptEngine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ValidationTest {
  private static final String IMPORT = "import { defineObject } from 'leasehold';\n";

  @Test
  void describesTypesInManifest() {
    ReleaseManifest manifest =
        ScriptEngine.validate(
            Map.of(
                "scripts/lib/rules.js", "\uFEFFexport const INTERVAL = 500;\r\n\r\n",
                "scripts/bare.js", IMPORT + "export default defineObject({});",
                "scripts/orc.js",
                    "\uFEFF"
                        + IMPORT
                        + """
            import * as rules from './lib/../lib/rules.js';
            export default defineObject({
              stateVersion: 2, migrations: { 2() {} }, autoCreate: false,
              tickIntervalMs: rules.INTERVAL, tick() {}, canGive: () => true,
              methods: { hit() {} }, queries: { look() {} }, playerAccess: { look: 'any', events: 'self' },
            });
            """));

    assertThat(manifest.types())
        .containsExactly(
            new TypeManifest("bare", List.of(), List.of(), 1, 0, true, Map.of(), List.of()),
            new TypeManifest(
                "orc",
                List.of("hit"),
                List.of("look"),
                2,
                500,
                false,
                Map.of("look", PlayerAccess.ANY, "events", PlayerAccess.SELF),
                List.of("canGive")));
  }

  @Test
  void reportsEachBadFileWithItsLine() {
    assertThat(
            listErrors(
                Map.of(
                    "scripts/a.js", IMPORT + "\r\nconst x = ;\r\n",
                    "scripts/b.js", IMPORT + "import fs from 'node:fs';",
                    "scripts/c.js", IMPORT + "export default defineObject({ method: {} });",
                    "scripts/d.js", IMPORT + "import { missing } from 'leasehold';",
                    "scripts/e.js", "export default {};",
                    "scripts/f.js", "import { SortedMap } from 'leasehold'; new SortedMap();",
                    "scripts/g.js", "await 1;",
                    "scripts/h.js",
                        IMPORT
                            + "export default defineObject({ stateVersion: 3, migrations: { 3() {} } });",
                    "scripts/i.js", "import '../../outside.js';")))
        .satisfiesExactly(
            error ->
                assertThat(error).startsWith("scripts/a.js:3: SyntaxError").endsWith("const x = ;"),
            error -> assertThat(error).startsWith("scripts/b.js:2: Cannot import \"node:fs\""),
            error ->
                assertThat(error).startsWith("scripts/c.js:2: TypeError: Unknown key \"method\""),
            error ->
                assertThat(error).startsWith("scripts/d.js:").contains("does not export missing"),
            error ->
                assertThat(error)
                    .startsWith("scripts/e.js: Expected \"export default defineObject"),
            error ->
                assertThat(error).startsWith("scripts/f.js:1:").contains("only inside a handler"),
            error -> assertThat(error).startsWith("scripts/g.js:1: await"),
            error ->
                assertThat(error).startsWith("scripts/h.js:2:").contains("migrations.2 is missing"),
            error -> assertThat(error).startsWith("scripts/i.js:1: Cannot import"));
  }

  @Test
  void refusesModuleLevelValueThatCannotBeFrozen() {
    assertThat(
            listErrors(
                Map.of(
                    "scripts/a.js",
                    IMPORT
                        + "const ids = [1].values();\nexport default defineObject({ tick() { ids.next(); } });")))
        .singleElement()
        .asString()
        .startsWith("scripts/a.js:2:")
        .contains("ids holds");
    assertThat(
            listErrors(
                Map.of(
                    "scripts/a.js",
                    IMPORT + "globalThis.ids = [1].values();\nexport default defineObject({});")))
        .singleElement()
        .asString()
        .startsWith("scripts/a.js:2:")
        .contains("globalThis.ids holds");
  }

  @Test
  void refusesWorldWithoutTypes() {
    assertThat(listErrors(Map.of())).singleElement().asString().contains("no object type");
  }

  private static List<String> listErrors(Map<String, String> sources) {
    return org.junit.jupiter.api.Assertions.assertThrows(
            InvalidReleaseException.class, () -> ScriptEngine.validate(sources))
        .getErrors()
        .stream()
        .map(ReleaseError::format)
        .toList();
  }
}

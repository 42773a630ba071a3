package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.oracle.truffle.js.builtins.json.JSON;
import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Worlds with TypeScript, JSON and npm packages, from their directory to the script engine. */
class PackagesTest {
  private static final Path HOME = Path.of(System.getProperty("leasehold.home"));
  private static final Path WORLD = HOME.resolve("tests/system/src/test/worlds/packages");
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final ScriptEngine ENGINE = ScriptEngine.createDeterministic();
  private static LoadedRelease release;

  @BeforeAll
  static void loadWorld() throws IOException {
    Map<String, String> sources = WorldFiles.readScripts(WORLD);
    release =
        ENGINE.loadRelease(new Release(1, sources, ScriptEngine.validate(sources, 1_000_000)));
  }

  @AfterAll
  static void closeEngine() {
    ENGINE.close();
  }

  @Test
  void givesResultsOfNodeJsBeforeAndAfterFailover() throws IOException {
    Process node =
        new ProcessBuilder(
                "node",
                "--input-type=module",
                "--eval",
                "import { computeSamples } from './scripts/lib/samples.js'; console.log(JSON.stringify(computeSamples()))")
            .directory(WORLD.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    JsonNode expected = JSON.readTree(node.getInputStream());
    assertThat(expected).hasSize(10);
    // The first realm's caches are warm when the handler runs, and the second one's are cold.
    startMethod(release, ScriptInstance.createEmpty("sampler/0"), "sampleTwice");
    ScriptInstance instance = ScriptInstance.createEmpty("sampler/1");
    StepResult first = startMethod(release, instance, "sampleTwice");
    assertThat(first.failure()).isNull();
    ByteWriter log = new ByteWriter();
    instance.writeDelta(log);

    LoadedRelease reloaded =
        ENGINE.loadRelease(
            new Release(1, release.getRelease().sources(), release.getRelease().manifest()));
    StepResult reply =
        ScriptInstance.load("sampler/1", List.of(log.toByteArray()))
            .resolve(first.handlerId(), 0, new byte[0], createHost(reloaded));

    assertThat(reply.failure()).isNull();
    assertThat(JSON.readTree(reply.result()))
        .containsExactly(JSON.valueToTree(true), expected, expected);
  }

  @Test
  void namesLineOfTypeScriptFile() {
    assertThat(
            startMethod(release, ScriptInstance.createEmpty("sampler/1"), "getPrice")
                .failure()
                .message())
        .contains("'price'", "(scripts/sampler.ts:20)");
  }

  @Test
  void hidesStateThatMutableModuleHasKept() {
    startMethod(release, ScriptInstance.createEmpty("sampler/1"), "cacheState");
    assertThat(startMethod(release, ScriptInstance.createEmpty("sampler/2"), "readCache").result())
        .asString(UTF_8)
        .isEqualTo("[\"TypeError\",\"TypeError\",\"TypeError\"]");
  }

  @Test
  void namesPackageAndSettingForRefusedWrite(@TempDir Path world) throws IOException {
    Files.createSymbolicLink(world.resolve("node_modules"), HOME.resolve("node_modules"));
    Map<String, String> sources =
        writeScript(
            world,
            "sampler.js",
            """
        import { defineObject } from "leasehold";
        import { uniqueId } from "lodash-es";
        import * as pathfinding from "pathfinding";
        import { RNG } from "rot-js";
        const GRID = new pathfinding.Grid(1, 1);
        export default defineObject({ methods: { createId: () => uniqueId(), roll: () => RNG.getUniform() } });
        """);
    LoadedRelease constant =
        ENGINE.loadRelease(new Release(1, sources, new ReleaseManifest(List.of())));
    Map.of("createId", "lodash-es", "roll", "rot-js")
        .forEach(
            (method, name) ->
                assertThat(
                        startMethod(constant, ScriptInstance.createEmpty("sampler/1"), method)
                            .failure()
                            .message())
                    .contains("\"" + name + "\" under mutableModules in leasehold.json"));
  }

  @Test
  void reportsBuildErrorsWithTheirLine(@TempDir Path world) throws IOException {
    assertThatThrownBy(() -> writeScript(world, "orc.ts", ""))
        .hasMessageContaining("scripts/orc.ts needs esbuild");
    Files.createSymbolicLink(world.resolve("node_modules"), HOME.resolve("node_modules"));
    assertThatThrownBy(() -> writeScript(world, "orc.ts", "\uFEFF\r\nconst size: = 1;"))
        .hasMessageStartingWith("scripts/orc.ts:2: ");
    assertThatThrownBy(() -> writeScript(world, "orc.ts", "\nimport 'node:fs';"))
        .hasMessageStartingWith("scripts/orc.ts:2: Could not resolve");
  }

  /**
   * Each case has a line {@code ## name}, its expected JSON, and files that follow {@code # path}.
   */
  static Stream<String[]> listBundledWorlds() throws IOException {
    return Stream.of(Files.readString(WORLD.resolveSibling("bundled-worlds.txt")).split("(?m)^## "))
        .skip(1)
        .map(text -> text.split("\n", 3));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listBundledWorlds")
  void givesResultOfTscAndNodeJs(
      String name, String expectedJson, String files, @TempDir Path parent) throws IOException {
    Path world = createWorld(parent);
    for (String file : files.substring(2).split("(?m)^# ", -1)) {
      String[] pathAndText = file.split("\n", 2);
      writeFile(world.resolve(pathAndText[0]), pathAndText[1]);
    }
    assertThat(computeResult(WorldFiles.readScripts(world)))
        .as(name)
        .isEqualTo(JSON.readTree(expectedJson));
  }

  @Test
  void definesTypeThroughSymbolicLink(@TempDir Path parent) throws IOException {
    Path world = createWorld(parent);
    writeFile(world.resolve("scripts/lib/main.ts"), "export const compute = () => 1;");
    Files.createSymbolicLink(
        world.resolve("scripts"), Files.move(world.resolve("scripts"), parent.resolve("source")));
    assertThat(computeResult(WorldFiles.readScripts(world)).asInt()).isEqualTo(1);
  }

  @Test
  void detectsChangeOfAliasedFileAndInheritedConfiguration(@TempDir Path parent)
      throws IOException {
    Path world = createWorld(parent);
    writeFile(world.resolve("scripts/lib/main.ts"), "export * from 'rules';");
    writeFile(world.resolve("tsconfig.json"), "{\"extends\": \"../base\"}");
    writeFile(
        parent.resolve("base.json"),
        "{\"compilerOptions\": {\"paths\": {\"rules\": [\"./rules.ts\"]}}}");
    writeFile(parent.resolve("rules.ts"), "export const compute = () => 1;");
    Set<Path> knownInputs = new HashSet<>();
    WorldFiles.read(world, knownInputs).buildRelease(knownInputs);
    for (String name : List.of("base.json", "rules.ts")) {
      WorldFiles before = WorldFiles.read(world, knownInputs);
      assertThat(WorldFiles.read(world, knownInputs)).isEqualTo(before);
      Files.setLastModifiedTime(parent.resolve(name), FileTime.fromMillis(0));
      assertThat(WorldFiles.read(world, knownInputs)).isNotEqualTo(before);
    }
  }

  @Test
  void leavesPlainJavaScriptUnbundled(@TempDir Path world) throws IOException {
    // This esbuild cannot be loaded.
    Files.createDirectories(world.resolve("node_modules/esbuild"));
    String text = "import 'leasehold';\nconst title = `A letter from \"Cy\"`;";
    assertThat(writeScript(world, "orc.js", text)).isEqualTo(Map.of("scripts/orc.js", text));
  }

  @Test
  void namesOriginalLineOfTopLevelError(@TempDir Path parent) throws IOException {
    Path world = createWorld(parent);
    writeFile(
        world.resolve("scripts/lib/main.ts"),
        "type Id = string;\n\nexport const compute = 1;\nthrow new Error('early');");
    assertThatThrownBy(() -> ScriptEngine.validate(WorldFiles.readScripts(world)))
        .hasMessageContaining("scripts/lib/main.ts:4: Error: early");
  }

  /**
   * Creates a world whose only method returns the result of {@code compute} in {@code lib/main}.
   */
  private static Path createWorld(Path parent) throws IOException {
    Files.createSymbolicLink(parent.resolve("node_modules"), HOME.resolve("node_modules"));
    writeFile(
        parent.resolve("world/scripts/sampler.js"),
        """
        import { defineObject } from "leasehold";
        import { compute } from "./lib/main";
        export default defineObject({ methods: { compute } });
        """);
    return parent.resolve("world");
  }

  private static JsonNode computeResult(Map<String, String> sources) throws IOException {
    try (LoadedRelease loaded =
        ENGINE.loadRelease(new Release(1, sources, new ReleaseManifest(List.of())))) {
      StepResult step = startMethod(loaded, ScriptInstance.createEmpty("sampler/1"), "compute");
      assertThat(step.failure()).isNull();
      return JSON.readTree(step.result());
    }
  }

  private static void writeFile(Path file, String text) throws IOException {
    Files.createDirectories(file.resolve("..").normalize());
    Files.writeString(file, text);
  }

  private static Map<String, String> writeScript(Path world, String name, String text)
      throws IOException {
    writeFile(world.resolve("scripts").resolve(name), text);
    return WorldFiles.readScripts(world);
  }

  private static StepResult startMethod(
      LoadedRelease loaded, ScriptInstance instance, String method) {
    instance.start(
        loaded,
        new Invocation(HandlerKind.INIT, "init", new byte[0], null, null),
        createHost(loaded));
    return instance.start(
        loaded,
        new Invocation(HandlerKind.METHOD, method, new byte[0], null, null),
        createHost(loaded));
  }

  /** Returns a host that ignores all effects. */
  private static ScriptHost createHost(LoadedRelease loaded) {
    SplittableRandom random = new SplittableRandom(loaded.equals(release) ? 1 : 2);
    return (ScriptHost)
        Proxy.newProxyInstance(
            PackagesTest.class.getClassLoader(),
            new Class<?>[] {ScriptHost.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getRelease" -> loaded;
                  case "getWallTimeMillis" -> 2_000_000L;
                  case "nextRandomSeed" -> random.nextLong();
                  case "createAttachment" -> new byte[0];
                  default -> null;
                });
  }
}

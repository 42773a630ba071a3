package dev.leasehold.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

/** The nodes that replace those of GraalJS keep the language's semantics. */
class LanguageTest {
  @Test
  void runsAsyncCodeAndDestructuringLikeUnmodifiedEngine() throws IOException {
    try (InputStream input = LanguageTest.class.getResourceAsStream("job-order.js");
        var reference =
            org.graalvm.polyglot.Context.newBuilder("js")
                .option("engine.WarnInterpreterOnly", "false")
                .build()) {
      String source = new String(input.readAllBytes(), UTF_8);
      reference.eval(
          "js",
          source + "traceJobOrder().then((trace) => (globalThis.json = JSON.stringify(trace)))");
      String expected = reference.eval("js", "json").asString().replace('"', '\'');
      LoadedRelease release =
          TestObject.compile(
              source + "export default defineObject({ methods: { traceJobOrder } });");

      assertThat(new TestObject(release, ReloadMode.NEVER).call("traceJobOrder"))
          .isEqualTo(expected);
    }
  }
}

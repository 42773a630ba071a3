package dev.leasehold.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.script.ScriptEngine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScriptObjectCopiesTest {
  @Test
  void migrationFailsAboveTheTurnLimitOfItsShard() {
    Map<String, String> sources =
        Map.of(
            "scripts/box.js",
            """
            import { defineObject } from "leasehold";
            export default defineObject({
              stateVersion: 2,
              migrations: { 2(state) { state.text = "x".repeat(2000); } },
            });
            """);
    Release release = new Release(2, sources, ScriptEngine.validate(sources));
    ObjectLog log = ObjectLog.createEmpty("box/a");
    log.getScript().setStateJson("{}".getBytes(UTF_8), 1);
    ObjectImage image =
        new ObjectImage(
            new ObjectHeader("box/a", 0, 0, 0, 0, ObjectFlags.EXISTS, 0, 0, 0, null),
            List.of(log.encodeChanges()));
    ScriptObjectCopies copies = new ScriptObjectCopies();

    assertThat(copies.findMigrationFailure(release, 2, _ -> 3000, Stream.of(image))).isEmpty();
    assertThat(copies.findMigrationFailure(release, 2, _ -> 1000, Stream.of(image)))
        .hasValueSatisfying(message -> assertThat(message).contains("box/a", "heaps allow 1000"));
  }
}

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
  private final ScriptObjectCopies copies = new ScriptObjectCopies();

  @Test
  void migrationFailsAboveTheTurnLimitOfItsShard() {
    Release release = createRelease("state.text = 'x'.repeat(2000);");
    ObjectImage image = createImage("box/a", "{}");

    assertThat(copies.findMigrationFailure(release, 2, _ -> 3000, Stream.of(image))).isEmpty();
    assertThat(copies.findMigrationFailure(release, 2, _ -> 1000, Stream.of(image)))
        .hasValueSatisfying(message -> assertThat(message).contains("box/a", "heaps allow 1000"));
  }

  @Test
  void failureOfTheBaselineExcusesOnlyItsOwnObject() {
    Release baseline = createRelease("state.count = state.items.length;");
    Release release = createRelease("state.count = state.items[0].length;");
    ObjectImage blocked = createImage("box/blocked", "{}");
    ObjectImage empty = createImage("box/empty", "{\"items\":[]}");

    assertThat(copies.findNewMigrationFailure(release, baseline, 2, _ -> 3000, Stream.of(blocked)))
        .isEmpty();
    assertThat(
            copies.findNewMigrationFailure(
                release, baseline, 2, _ -> 3000, Stream.of(blocked, empty)))
        .hasValueSatisfying(message -> assertThat(message).contains("box/empty"));
  }

  private static Release createRelease(String migration) {
    Map<String, String> sources =
        Map.of(
            "scripts/box.js",
            """
            import { defineObject } from "leasehold";
            export default defineObject({ stateVersion: 2, migrations: { 2(state) { %s } } });
            """
                .formatted(migration));
    return new Release(2, sources, ScriptEngine.validate(sources));
  }

  private static ObjectImage createImage(String objectId, String stateJson) {
    ObjectLog log = ObjectLog.createEmpty(objectId);
    log.getScript().setStateJson(stateJson.getBytes(UTF_8), 1);
    return new ObjectImage(
        new ObjectHeader(objectId, 0, 0, 0, 0, ObjectFlags.EXISTS, 0, 0, 0, null),
        List.of(log.encodeChanges()));
  }
}

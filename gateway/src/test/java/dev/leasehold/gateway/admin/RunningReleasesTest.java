package dev.leasehold.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningReleasesTest {
  private static final Release BASE =
      createRelease(
              "\uFEFF{'publishLedger':true,'queueRetentionMiB':4096,'mutableModules':['base']}")
          .withNumber(1);
  private static final RunningReleases RUNNING = new RunningReleases(BASE, BASE);

  @Test
  void rollbackKeepsWorldSettingsAndRestoresScriptSettings() {
    Release target = createRelease("{'queueRetentionMiB':1,'mutableModules':['target']}");

    assertThat(RUNNING.keepWorldSettings(target))
        .isEqualTo(
            createRelease(
                "{'publishLedger':true,'queueRetentionMiB':4096,'mutableModules':['target']}"));
  }

  @Test
  void rollbackDoesNotRestoreRemovedWorldSetting() {
    Release current = createRelease("");

    assertThat(
            new RunningReleases(current, current)
                .keepWorldSettings(createRelease("{'queueRetentionMiB':1}")))
        .isEqualTo(current);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{'publishLedger':false,'queueRetentionMiB':1}"})
  void canaryChangesWorldSettingsOnlyWhenPromoted(String settings) {
    Release scripts = createRelease(settings);
    Release canary = RUNNING.createSuccessor(scripts, 10);

    assertThat(canary.sources())
        .isEqualTo(createRelease("{'publishLedger':true,'queueRetentionMiB':4096}").sources());
    assertThat(new RunningReleases(canary, BASE).getCanaryScripts()).isEqualTo(scripts);
  }

  @Test
  void reversesRemovedTypeFromItsLastVersion() {
    Release active = createGuildRelease(1).withNumber(1);
    for (Release scripts : List.of(createGuildRelease(2), createRelease(""), createRelease(""))) {
      active =
          new RunningReleases(active, active)
              .createSuccessor(scripts, null)
              .withNumber(active.number() + 1);
    }
    RunningReleases running = new RunningReleases(active, active);

    assertThat(running.createSuccessor(createGuildRelease(1), null).reversals())
        .isEqualTo(Map.of("guild", new Release.Reversal(2, 1)));
    assertThat(running.createSuccessor(createGuildRelease(2), null).reversals()).isEmpty();
  }

  private static Release createGuildRelease(int stateVersion) {
    TypeManifest type =
        new TypeManifest(
            "guild", List.of(), List.of(), stateVersion, 0, false, Map.of(), List.of());
    return new Release(0, Map.of(), new ReleaseManifest(List.of(type)));
  }

  private static Release createRelease(String settings) {
    return new Release(
        0,
        settings.isEmpty() ? Map.of() : Map.of("leasehold.json", settings.replace('\'', '"')),
        new ReleaseManifest(List.of()));
  }
}

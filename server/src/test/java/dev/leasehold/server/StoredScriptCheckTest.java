package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.store.migration.StoredReleases;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredScriptCheckTest {
  private static final String SOURCE =
      """
      import { defineObject, refuse } from "leasehold";
      export default defineObject({ methods: { async upgrade(ctx) {
        await ctx.sleep(1);
        BODY
      } } });
      """;
  private static final String WRITE_FIRST = "ctx.state.level++; ctx.balances.burn('gold', 1);";
  private static final String BURN_FIRST = "ctx.balances.burn('gold', 1); ctx.state.level++;";

  /** The last release is active. */
  private static StoredReleases createReleases(String... bodies) {
    List<Release> releases = new ArrayList<>();
    for (String body : bodies) {
      Map<String, String> sources = Map.of("scripts/hero.js", SOURCE.replace("BODY", body));
      releases.add(new Release(releases.size() + 1, sources, new ReleaseManifest(List.of())));
    }
    return new StoredReleases(bodies.length, releases);
  }

  @Test
  void acceptsCorrectScripts() {
    assertThatNoException()
        .isThrownBy(() -> StoredScriptCheck.NONE.checkReleases(createReleases(BURN_FIRST)));
  }

  @Test
  void stopsAtSupersededReleaseUntilItIsAccepted() {
    StoredReleases stored = createReleases(WRITE_FIRST, WRITE_FIRST, BURN_FIRST);
    assertThatThrownBy(() -> StoredScriptCheck.NONE.checkReleases(stored))
        .hasMessageContainingAll(
            "Releases [1, 2], scripts/hero.js:4", "--accept-kept-changes superseded");
    assertThatNoException().isThrownBy(() -> StoredScriptCheck.SUPERSEDED.checkReleases(stored));
  }

  @Test
  void stopsAtActiveReleaseUnlessAllAreAccepted() {
    StoredReleases stored = createReleases(BURN_FIRST, WRITE_FIRST);
    assertThatThrownBy(() -> StoredScriptCheck.SUPERSEDED.checkReleases(stored))
        .hasMessageContainingAll("Releases [2]", "--accept-kept-changes all");
    assertThatNoException().isThrownBy(() -> StoredScriptCheck.ALL.checkReleases(stored));
  }
}

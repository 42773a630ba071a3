package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.TypeManifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GameRoutesTest {
  private static final TypeManifest FARM = createType("farm", PlayerAccess.SELF);
  private static final TypeManifest SHIP = createType("ship", PlayerAccess.SELF);
  private static final TypeManifest MARKET = createType("market", PlayerAccess.ANY);

  @Test
  void givesGuestsThePlayerTypeOrElseTheTypeWithSelfAccess() {
    assertThat(
            GameRoutes.selectGuestType(List.of(FARM, createType("player", PlayerAccess.ANY)), null))
        .isEqualTo("player");
    assertThat(GameRoutes.selectGuestType(List.of(MARKET, FARM), null)).isEqualTo("farm");
    assertThat(GameRoutes.selectGuestType(List.of(FARM, SHIP), "ship")).isEqualTo("ship");
  }

  @Test
  void refusesAnAmbiguousOrUnknownType() {
    assertThatThrownBy(() -> GameRoutes.selectGuestType(List.of(FARM, SHIP), null))
        .hasMessageContaining("[farm, ship]");
    assertThatThrownBy(() -> GameRoutes.selectGuestType(List.of(FARM), "ship"))
        .hasMessageContaining("no type ship");
  }

  private static TypeManifest createType(String name, PlayerAccess access) {
    return new TypeManifest(
        name, List.of("use"), List.of(), 1, 0, true, Map.of("use", access), List.of());
  }
}

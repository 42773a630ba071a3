package dev.leasehold.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.gateway.ManualLoop;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionQuotaTest {
  @Test
  void limitsAttachmentsApartFromRequests() {
    ManualLoop loop = new ManualLoop();
    Forwarder forwarder = new Forwarder(loop, _ -> true);
    var type =
        new TypeManifest(
            "player",
            List.of(),
            List.of(),
            1,
            0,
            true,
            Map.of(),
            List.of(TypeManifest.ON_DISCONNECT));
    forwarder.updateWorld(
        new WorldView(
            new WorldSettings(1, 1, false, List.of()), new ReleaseManifest(List.of(type))));
    PlayerQuotas quotas = new PlayerQuotas(1);
    ObjectApi api =
        new ObjectApi(loop, loop::getTimeMillis, forwarder, forwarder::submitCall, quotas, null);
    Principal player = new Principal(Role.PLAYER, "player/ann", Long.MAX_VALUE, "key");
    quotas.chargeRequest(player.subject(), 1 << 20, loop.getNanoTime());

    for (int index = 0; index < 4; index++) {
      assertThat(api.attachConnection(player, "session", _ -> {})).isNotNull();
    }
    assertThatThrownBy(() -> api.attachConnection(player, "session", _ -> {}))
        .hasMessageContaining("requests per second");
  }
}

package dev.leasehold.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HostsTest {
  @Test
  void acceptsOnlyNamesThatNoDnsServerControls() {
    assertThat(List.of("localhost", "LOCALHOST:7400", "game.localhost", "127.0.0.2:80", "[::1]:80"))
        .allMatch(Hosts::isLoopback);
    assertThat(List.of("", "site.example", "localhost.example", "127.0.0.1.example", "xlocalhost"))
        .noneMatch(Hosts::isLoopback);
  }
}

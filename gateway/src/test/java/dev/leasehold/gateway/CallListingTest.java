package dev.leasehold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.api.CallStatistics;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.control.TracedCall;
import org.junit.jupiter.api.Test;

class CallListingTest {
  @Test
  void listsFirstCallOfMethodThatTimesOut() throws Exception {
    try (TestGateway gateway = new TestGateway()) {
      RawClient client = gateway.connect();
      String token = gateway.issueToken(Role.SERVICE);
      client.sendRequest("POST /v1/objects/orc/1/calls/invented", token, "");
      client.sendRequest("POST /v1/objects/orc/1/calls/hang", token, "", "Leasehold-Timeout-Ms: 1");

      assertThat(gateway.server.listStatistics())
          .flatExtracting(CallStatistics::listSelectedCalls)
          .extracting(TracedCall::method)
          .containsExactly("hang");
    }
  }
}

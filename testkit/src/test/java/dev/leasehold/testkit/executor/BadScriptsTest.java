package dev.leasehold.testkit.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadScriptsTest extends ExecutorTestBase {
  @Test
  void callDepthIsLimited() {
    assertThat(call("actor/a", "recurse", "{'depth':256}").asInt()).isZero();
    assertThat(awaitFailure(submitCall("actor/a", "recurse", "{'depth':257}")).message())
        .contains("call depth");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sendTwice", "createTwo"})
  void selfMultiplyingChainEndsInDeadLetters(String method) {
    call("actor/a", method, "{}");
    cluster.waitUntilIdle();
    assertThat(listDeadLetters())
        .isNotEmpty()
        .allMatch(letter -> letter.failure().message().contains("more than the limit of 12000"));
    assertThat(call("actor/left", "append", "{'entry':'healthy'}").asInt()).isOne();
  }
}

package dev.leasehold.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthenticatorTest {
  private final TokenKey adminKey = TokenKey.generate(Role.ADMIN);
  private final TokenKey loginKey = TokenKey.generate(Role.PLAYER);
  private long nowMillis = 1_000_000;
  private boolean isCutOff;
  private final Authenticator authenticator = new Authenticator(() -> nowMillis, () -> isCutOff);

  @BeforeEach
  void setKeys() {
    authenticator.setKeys(List.of(adminKey, loginKey));
  }

  @Test
  void acceptsTokenFromIndependentIssuer() throws Exception {
    assertThat(
            authenticator.authenticate(
                signClaims("HS256", "{'sub':'player/ann','role':'player','exp':2000}")))
        .isEqualTo(new Principal(Role.PLAYER, "player/ann", 2_000_000, loginKey.id()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'sub':'player/a','role':'admin','exp':2000}",
        "{'sub':'player/a','role':'root','exp':2000}",
        "{'sub':'player/a','role':'player'}",
        "{'sub':'','role':'player','exp':2000}",
        "{'sub':'admin','role':'player','exp':2000}",
        "{'sub':'player/a','role':'player','exp':1000}",
        "{'sub':'player/a','role':'player','exp':1800000000000}",
        "{'sub':'player/a','role':['player'],'exp':2000}",
        "{'sub':'player/a','role':'player','exp':2000,'nbf':1500}",
        "null"
      })
  void rejectsSignedTokenWithBadClaims(String claims) throws Exception {
    assertRejected(signClaims("HS256", claims));
  }

  @Test
  void rejectsUnsignedAndForeignTokens() throws Exception {
    String token = signClaims("none", "{'sub':'a','role':'player','exp':2000}");
    assertRejected(token);
    assertRejected(token.substring(0, token.lastIndexOf('.') + 1));
    assertRejected(issueToken(new TokenKey(adminKey.id(), loginKey.secret(), Role.ADMIN)));
  }

  @Test
  void cachedTokenEndsWithItsLifetimeOrKey() {
    String token = issueToken(adminKey);
    assertThat(authenticator.authenticate(token).role()).isEqualTo(Role.ADMIN);
    authenticator.setKeys(List.of(loginKey));
    assertRejected(token);
    setKeys();
    nowMillis += 60_000;
    assertRejected(token);
  }

  @Test
  void cutOffWorkerAnswersUnknownKeyWithGatewayUnavailable() {
    String token = issueToken(TokenKey.generate(Role.ADMIN));
    isCutOff = true;
    assertThatThrownBy(() -> authenticator.authenticate(token))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> {
              assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
              assertThat(error.getFailure().reason()).isEqualTo(ApiException.GATEWAY_UNAVAILABLE);
            });
    assertThat(authenticator.authenticate(issueToken(adminKey)).role()).isEqualTo(Role.ADMIN);
    isCutOff = false;
    assertRejected(token);
  }

  @Test
  void limitsEachPlayersRateAndBytes() {
    PlayerQuotas quotas = new PlayerQuotas(50);
    for (int index = 0; index < 200; index++) {
      quotas.chargeRequest("ann", 100, 0);
    }
    quotas.removeIdlePlayers(0);
    assertThatThrownBy(() -> quotas.chargeRequest("ann", 100, 0))
        .hasMessageContaining("50 requests");
    quotas.chargeRequest("ann", 100, 20_000_000);
    quotas.chargeRequest("bob", 1 << 20, 0);
    quotas.chargeReplay("bob", 1 << 20);
    assertThatThrownBy(() -> quotas.chargeRequest("bob", 0, 0)).isInstanceOf(ApiException.class);
  }

  private String issueToken(TokenKey key) {
    return Tokens.issue(
        key, Role.ADMIN, "root", Instant.ofEpochMilli(nowMillis), Duration.ofMinutes(1));
  }

  private void assertRejected(String token) {
    assertThatThrownBy(() -> authenticator.authenticate(token))
        .hasMessageNotContaining(token)
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
  }

  private String signClaims(String algorithm, String claims) throws Exception {
    String content =
        encodeJson("{'alg':'" + algorithm + "','kid':'" + loginKey.id() + "'}")
            + "."
            + encodeJson(claims);
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(loginKey.secret(), "HmacSHA256"));
    return content
        + "."
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(mac.doFinal(content.getBytes(UTF_8)));
  }

  private static String encodeJson(String json) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(json.replace('\'', '"').getBytes(UTF_8));
  }
}

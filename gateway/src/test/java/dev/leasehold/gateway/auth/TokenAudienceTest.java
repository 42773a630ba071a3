package dev.leasehold.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenAudienceTest {
  private static final TokenKey KEY = TokenKey.generate(Role.PLAYER);

  @Test
  void refusesTokenForAnotherAudience() throws JOSEException {
    assertThat(verifyToken().subject()).isEqualTo("player/ann");
    assertThat(verifyToken("billing", "leasehold").subject()).isEqualTo("player/ann");
    assertThatThrownBy(() -> verifyToken("billing")).hasMessageContaining("claim aud");
  }

  private static Principal verifyToken(String... audience) throws JOSEException {
    Instant now = Instant.now();
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(KEY.id()).build(),
            new JWTClaimsSet.Builder()
                .subject("player/ann")
                .claim("role", "player")
                .audience(List.of(audience))
                .expirationTime(Date.from(now.plusSeconds(60)))
                .build());
    token.sign(new MACSigner(KEY.secret()));
    return Tokens.verify(token.serialize(), List.of(KEY), now);
  }
}

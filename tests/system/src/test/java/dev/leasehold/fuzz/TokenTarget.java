package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A token's header and claims, on two lines, correctly signed with a key that only players may use.
 */
final class TokenTarget implements FuzzTarget {
  private static final TokenKey KEY = new TokenKey("k", new byte[32], Role.PLAYER);
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        """
        {"alg":"HS256","kid":"k","typ":"JWT"}
        {"sub":"player/admin","role":"player","exp":200000000,"nbf":1}
        """
            .getBytes(UTF_8));
  }

  @Override
  public boolean decodeInput(byte[] input) throws Exception {
    String content =
        new String(input, UTF_8)
            .lines()
            .map(line -> ENCODER.encodeToString(line.getBytes(UTF_8)))
            .collect(Collectors.joining("."));
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(KEY.secret(), "HmacSHA256"));
    String token = content + "." + ENCODER.encodeToString(mac.doFinal(content.getBytes(UTF_8)));
    try {
      assertThat(Tokens.verify(token, List.of(KEY), Instant.EPOCH).role()).isEqualTo(Role.PLAYER);
      return true;
    } catch (ApiException _) {
      return false;
    }
  }
}

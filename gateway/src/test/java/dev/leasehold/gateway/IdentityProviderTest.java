package dev.leasehold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.leasehold.gateway.auth.ProviderVerifier;
import dev.leasehold.protocol.auth.IdentityProvider;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.transport.machine.Polling;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway that trusts a mock provider on loopback. */
class IdentityProviderTest {
  private static final String ISSUER = "mock-issuer";

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final HttpServer provider =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String jwksUrl = "http://127.0.0.1:" + provider.getAddress().getPort() + "/keys";
  private final TokenKey providerKey =
      TokenKey.createForProvider(new IdentityProvider(jwksUrl, ISSUER, "game", "orc/mock-"));
  private final JWK signingKey = generateKey("first");
  private final AtomicInteger fetchCount = new AtomicInteger();
  private volatile String keySetJson = new JWKSet(signingKey).toString();
  private volatile CompletableFuture<Void> responseGate = CompletableFuture.completedFuture(null);

  IdentityProviderTest() throws Exception {
    provider.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            fetchCount.incrementAndGet();
            responseGate.join();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(keySetJson.getBytes(UTF_8));
          }
        });
    provider.start();
    gateway.server.setTokenKeys(List.of(gateway.key, providerKey));
  }

  @AfterEach
  void stopProvider() {
    provider.stop(0);
  }

  @Test
  void defersPipelinedRequestsAndServesOthersWhileFetchingKeys() throws Exception {
    RawClient service = gateway.connect().upgrade(gateway.issueToken(Role.SERVICE));
    RawClient player = gateway.connect().upgrade(null);
    responseGate = new CompletableFuture<>();
    String token = signClaims(signingKey, createClaims().subject("a/b%").claim("role", "admin"));
    player.sendMessage("{'id':1,'op':'authenticate','token':'" + token + "'}");
    player.sendMessage("{'id':2,'op':'call','object':'orc/mock-a%2Fb%25','method':'get'}");
    assertThat(service.exchangeMessage("{'id':1,'op':'ping'}").has("result")).isTrue();
    responseGate.complete(null);
    assertThat(player.readMessage().at("/result/role").asText()).isEqualTo("player");
    assertThat(player.readMessage().path("result").asText()).isEqualTo("orc/mock-a%2Fb%25");
  }

  @Test
  void answersPingWhileFetchingKeys() throws Exception {
    RawClient player = gateway.connect().upgrade(null);
    responseGate = new CompletableFuture<>();
    String call = "{'id':%d,'op':'call','object':'orc/mock-bob','method':'get','args':'%s'}";
    String token = signClaims(signingKey, createClaims().subject("bob"));
    try {
      player.sendMessage("{'id':1,'op':'authenticate','token':'" + token + "'}");
      player.sendMessage(call.formatted(2, ""));

      assertThat(player.exchangeMessage("{'id':3,'op':'ping'}").path("id").asInt()).isEqualTo(3);
      // This call stops the reading, which must continue after the verification.
      player.sendMessage(call.formatted(4, "x".repeat(20_000)));
    } finally {
      responseGate.complete(null);
    }
    for (int id : List.of(1, 2, 4)) {
      assertThat(player.readMessage().path("id").asInt()).isEqualTo(id);
    }
    assertThat(player.exchangeMessage("{'id':5,'op':'ping'}").has("result")).isTrue();
  }

  @Test
  void cachesKeysAndFollowsRotationAndRemoval() throws Exception {
    assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(200);
    assertThat(sendCall(signClaims(signingKey, createClaims().subject("bob")))).isEqualTo(200);
    assertThat(fetchCount).hasValue(1);
    JWK nextKey = new RSAKeyGenerator(2048).keyID("next").algorithm(JWSAlgorithm.RS256).generate();
    keySetJson = new JWKSet(nextKey).toString();
    String token = signClaims(nextKey, createClaims());
    assertThat(sendCall(token)).isEqualTo(200);
    gateway.server.setTokenKeys(List.of(gateway.key));
    assertThat(sendCall(token)).isEqualTo(401);
  }

  @Test
  void endsUsedTokenAndItsConnectionWhenRefreshFindsKeyReplaced() throws Exception {
    String token = signClaims(signingKey, createClaims());
    RawClient player = gateway.connect().upgrade(token);
    assertThat(sendCall(token)).isEqualTo(200);

    keySetJson = new JWKSet(generateKey(signingKey.getKeyID())).toString();
    gateway.server.runMaintenance();
    Polling.awaitCondition("the token is refused", () -> sendCall(token) == 401);
    assertThat(new String(player.readFrame().payload(), UTF_8)).endsWith("no valid token");
  }

  @Test
  void followsRotationDespiteUnsupportedKey() throws Exception {
    assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(200);
    JWK nextKey = generateKey("next");
    String unsupportedKey =
        generateKey("other").toPublicJWK().toString().replace("P-256", "BP-256");
    keySetJson = "{\"keys\":[%s,%s]}".formatted(unsupportedKey, nextKey.toPublicJWK());
    assertThat(sendCall(signClaims(nextKey, createClaims()))).isEqualTo(200);
    assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(401);
    keySetJson = new JWKSet().toString();
    assertThat(sendCall(signClaims(signingKey, createClaims())))
        .as("an empty set is no outage")
        .isEqualTo(401);
  }

  @Test
  void acceptsTokensOfEveryEntryOfAnIssuer() throws Exception {
    JWK nextKey = generateKey("next");
    provider.createContext(
        "/moved",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(new JWKSet(nextKey).toString().getBytes(UTF_8));
          }
        });
    TokenKey movedKey =
        TokenKey.createForProvider(
            new IdentityProvider(jwksUrl.replace("/keys", "/moved"), ISSUER, "game", "orc/mock-"));
    gateway.server.setTokenKeys(List.of(gateway.key, providerKey, movedKey));
    assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(200);
    keySetJson = "<html>";
    assertThat(sendCall(signClaims(nextKey, createClaims()))).isEqualTo(200);
    int earlierFetchCount = fetchCount.get();
    assertThat(sendCall(signClaims(nextKey, createClaims().subject("bob")))).isEqualTo(200);
    assertThat(fetchCount).hasValue(earlierFetchCount);
    assertThat(sendCall(signClaims(generateKey("unknown"), createClaims()))).isEqualTo(503);
  }

  @Test
  void keepsKeysDuringOutage() throws Exception {
    String token = signClaims(signingKey, createClaims());
    assertThat(sendCall(token)).isEqualTo(200);
    keySetJson = "<html>";
    assertThat(sendCall(signClaims(generateKey("next"), createClaims()))).isEqualTo(503);
    assertThat(sendCall(token)).isEqualTo(200);
    assertThat(sendCall(signClaims(signingKey, createClaims().subject("bob")))).isEqualTo(200);
  }

  @Test
  void acceptsNewKeyRightAfterTokensOfUnknownKeys() throws Exception {
    for (int index = 0; index < 3; index++) {
      assertThat(sendCall(signClaims(generateKey("retired"), createClaims()))).isEqualTo(401);
    }
    JWK nextKey = generateKey("next");
    keySetJson = new JWKSet(nextKey).toString();
    assertThat(sendCall(signClaims(nextKey, createClaims()))).isEqualTo(200);
  }

  @Test
  void acceptsMediaTypesAndCertificateThumbprint() throws Exception {
    for (String type : List.of("application/at+jwt", "at+JWT", "application/jwt", "logout+jwt")) {
      JWSHeader header =
          new JWSHeader.Builder(JWSAlgorithm.ES256)
              .keyID(signingKey.getKeyID())
              .type(new JOSEObjectType(type))
              .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]))
              .build();
      assertThat(sendCall(signToken(signingKey, header, createClaims())))
          .as(type)
          .isEqualTo(type.equals("logout+jwt") ? 401 : 200);
    }
  }

  @Test
  void acceptsOnlySubjectsThatAreParsedExactly() throws Exception {
    assertThat(sendCall(signClaims(signingKey, createClaims().claim("sub", 76561198012345677L))))
        .isEqualTo(200);
    for (Object subject : List.of(new BigInteger("110169484474386276334"), 1.5, "ann\uFFFD")) {
      assertThat(sendCall(signClaims(signingKey, createClaims().claim("sub", subject))))
          .as("sub %s", subject)
          .isEqualTo(401);
    }
  }

  @Test
  void refusesBadClaimsAndSignatures() throws Exception {
    List<String> tokens = new ArrayList<>();
    for (JWTClaimsSet.Builder claims :
        List.of(
            createClaims().issuer("other"),
            createClaims().audience("other"),
            createClaims().claim("aud", null),
            createClaims().subject(null),
            createClaims().subject("x".repeat(300)),
            createClaims().expirationTime(null),
            createClaims().expirationTime(Date.from(Instant.now().minusSeconds(1))),
            createClaims().notBeforeTime(Date.from(Instant.now().plusSeconds(600))))) {
      tokens.add(signClaims(signingKey, claims));
    }
    JWK unusedSecret =
        new OctetSequenceKey.Builder(providerKey.secret())
            .keyID(providerKey.id())
            .algorithm(JWSAlgorithm.HS256)
            .build();
    for (JWK key :
        List.of(
            generateKey("first"),
            generateKey("a"),
            generateKey("b"),
            generateKey("c"),
            unusedSecret)) {
      tokens.add(signClaims(key, createClaims().subject("orc/1").claim("role", "player")));
    }
    tokens.add(new PlainJWT(createClaims().build()).serialize());
    for (String token : tokens) {
      assertThat(sendCall(token)).as("token %d", tokens.indexOf(token)).isEqualTo(401);
    }
  }

  @Test
  void refusesTimesThatOverflowAsMilliseconds() throws Exception {
    long nowSeconds = Instant.now().getEpochSecond();
    // A multiple of 2^61 seconds is 0 milliseconds, modulo 2^64.
    for (JWTClaimsSet.Builder claims :
        List.of(
            createClaims().claim("exp", nowSeconds + 600 + (1L << 61)),
            createClaims().claim("exp", nowSeconds + 600 - (1L << 61)),
            createClaims().claim("nbf", 1e16),
            createClaims().claim("nbf", 1e300))) {
      assertThat(sendCall(signClaims(signingKey, claims))).as("%s", claims.build()).isEqualTo(401);
    }
    JWTClaimsSet.Builder validClaims =
        createClaims().claim("exp", nowSeconds + 600.5).claim("nbf", -62_135_596_800L);
    assertThat(sendCall(signClaims(signingKey, validClaims))).isEqualTo(200);
  }

  @Test
  void reportsMalformedClaimsRatherThanAlgorithm() throws Exception {
    String token = signClaims(signingKey, createClaims().claim("jti", 7));
    String request = "{'id':1,'op':'authenticate','token':'" + token + "'}";
    assertThat(gateway.connect().upgrade(null).exchangeMessage(request).toString())
        .contains("malformed claims");
  }

  @Test
  void fetchesKeysOfSecondEntryWhenItIsAdded() throws Exception {
    assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(200);
    TokenKey movedKey =
        TokenKey.createForProvider(
            new IdentityProvider(jwksUrl + "/moved", ISSUER, "game", "orc/mock-"));
    gateway.server.setTokenKeys(List.of(gateway.key, providerKey, movedKey));
    Polling.awaitCondition("the added entry's keys are fetched", () -> fetchCount.get() == 2);
  }

  @Test
  void abortsFetchOfKeySetThatArrivesSlowly() {
    provider.createContext(
        "/slow",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
            while (System.nanoTime() - endNanos < 0) {
              exchange.getResponseBody().write(' ');
              exchange.getResponseBody().flush();
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
            exchange.getResponseBody().write(keySetJson.getBytes(UTF_8));
          }
        });
    assertThatThrownBy(() -> validateProvider(jwksUrl.replace("/keys", "/slow"), "orc/"))
        .hasMessageContaining("timed out");
  }

  @Test
  void acceptsTokenOfProviderThatRespondsAfterThreeSeconds() throws Exception {
    responseGate = new CompletableFuture<Void>().completeOnTimeout(null, 3, TimeUnit.SECONDS);
    validateProvider(jwksUrl, "orc/");
    assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(200);
  }

  @Test
  void reportsProviderOutageAsRetryable() throws Exception {
    keySetJson = "<html>";
    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(sendCall(signClaims(signingKey, createClaims()))).isEqualTo(503);
    }
  }

  @Test
  void namesMistakeInProviderSettings() {
    validateProvider(jwksUrl, "orc/");
    assertThatThrownBy(() -> validateProvider(jwksUrl, "orc"))
        .hasMessageContaining("subjectPrefix");
    assertThatThrownBy(() -> validateProvider(jwksUrl.replace("http", "ftp"), "orc/"))
        .hasMessageContaining("https");
    keySetJson = "{}";
    assertThatThrownBy(() -> validateProvider(jwksUrl, "orc/"))
        .hasMessageContaining("not a JSON Web Key Set");
  }

  private static void validateProvider(String url, String subjectPrefix) {
    ProviderVerifier.validateProvider(new IdentityProvider(url, ISSUER, "game", subjectPrefix));
  }

  private int sendCall(String token) throws Exception {
    return gateway.connect().sendRequest("POST /v1/objects/orc/1/calls/echo", token, "1").status();
  }

  private static JWK generateKey(String keyId) throws Exception {
    return new ECKeyGenerator(Curve.P_256).keyID(keyId).algorithm(JWSAlgorithm.ES256).generate();
  }

  private static JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience(List.of("site", "game"))
        .subject("ann")
        .expirationTime(Date.from(Instant.now().plusSeconds(3600)));
  }

  private static String signClaims(JWK key, JWTClaimsSet.Builder claims) throws Exception {
    JWSAlgorithm algorithm = JWSAlgorithm.parse(key.getAlgorithm().getName());
    return signToken(key, new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).build(), claims);
  }

  private static String signToken(JWK key, JWSHeader header, JWTClaimsSet.Builder claims)
      throws Exception {
    SignedJWT token = new SignedJWT(header, claims.build());
    token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, header.getAlgorithm()));
    return token.serialize();
  }
}

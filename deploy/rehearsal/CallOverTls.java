import dev.leasehold.client.LeaseholdClient;
import java.security.cert.CertificateFactory;

/** Prints the result of one call with the Java client. Arguments: URL, token file, CA file. */
void main(String[] arguments) throws Exception {
  KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
  authorities.load(null);
  try (InputStream pem = Files.newInputStream(Path.of(arguments[2]))) {
    authorities.setCertificateEntry(
        "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
  }
  TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
  trust.init(authorities);
  SSLContext context = SSLContext.getInstance("TLS");
  context.init(null, trust.getTrustManagers(), null);

  String token = Files.readString(Path.of(arguments[1])).strip();
  try (LeaseholdClient client =
      LeaseholdClient.builder(List.of(URI.create(arguments[0])), () -> token)
          .sslContext(context)
          .callTimeout(Duration.ofSeconds(3))
          .build()) {
    IO.println(client.call("shop/1", "getCaller", null).result());
  }
}

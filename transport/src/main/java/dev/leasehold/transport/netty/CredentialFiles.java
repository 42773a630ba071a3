package dev.leasehold.transport.netty;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Creates the files of {@link NodeCredentials}, readable only by their owner. Overwrites nothing.
 */
public final class CredentialFiles {
  private static final String AUTHORITY_NAME = "CN=Leasehold cluster authority";

  private CredentialFiles() {}

  /** Creates the cluster secret unless it exists. */
  public static void createSecret(Path directory) throws IOException {
    Files.createDirectories(directory);
    Path file = directory.resolve(NodeCredentials.SECRET_FILE);
    if (!Files.exists(file)) {
      writePrivateFile(file, NodeCredentials.generateSecret() + "\n");
    }
  }

  /**
   * Creates the secret, a certificate authority and one node certificate, which is also valid for
   * HTTPS on {@code hosts}. The authority's key is discarded, so it can sign nothing else.
   */
  public static void createCertificates(Path directory, List<String> hosts, int validityDays)
      throws IOException {
    createCertificates(directory, hosts, validityDays, /* keyBitCount= */ 256);
  }

  static void createCertificates(
      Path directory, List<String> hosts, int validityDays, int keyBitCount) throws IOException {
    if (hosts.isEmpty() || validityDays < 1) {
      throw new IllegalArgumentException(
          "hosts (%s) must not be empty and validityDays (%d) must be positive"
              .formatted(hosts, validityDays));
    }
    for (String name :
        List.of(
            NodeCredentials.AUTHORITY_FILE,
            NodeCredentials.CERTIFICATE_FILE,
            NodeCredentials.KEY_FILE)) {
      if (Files.exists(directory.resolve(name))) {
        throw new IOException(
            directory.resolve(name) + " already exists; choose another directory");
      }
    }
    GeneralNames names =
        new GeneralNames(
            hosts.stream().map(CredentialFiles::parseHost).toArray(GeneralName[]::new));
    createSecret(directory);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(keyBitCount);
      KeyPair authorityKeys = generator.generateKeyPair();
      KeyPair nodeKeys = generator.generateKeyPair();
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
      var authority =
          startCertificate(AUTHORITY_NAME, authorityKeys, authorityKeys, validityDays)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .build(signer);
      var node =
          startCertificate("CN=Leasehold node", nodeKeys, authorityKeys, validityDays)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(Extension.subjectAlternativeName, false, names)
              .build(signer);
      writePem(
          directory.resolve(NodeCredentials.AUTHORITY_FILE), "CERTIFICATE", authority.getEncoded());
      writePem(
          directory.resolve(NodeCredentials.CERTIFICATE_FILE), "CERTIFICATE", node.getEncoded());
      writePem(
          directory.resolve(NodeCredentials.KEY_FILE),
          "PRIVATE KEY",
          nodeKeys.getPrivate().getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException error) {
      throw new IOException("Cannot create certificates: " + error.getMessage(), error);
    }
  }

  private static GeneralName parseHost(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new IllegalArgumentException(
          "host '" + host + "' is neither a DNS name nor an IP address");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      String subject, KeyPair subjectKeys, KeyPair authorityKeys, int validityDays)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            new X500Name(AUTHORITY_NAME),
            new BigInteger(1, NodeCredentials.generateRandomBytes(16)),
            Date.from(now.minus(1, ChronoUnit.DAYS)),
            Date.from(now.plus(validityDays, ChronoUnit.DAYS)),
            new X500Name(subject),
            subjectKeys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKeys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    writePrivateFile(
        file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }

  private static void writePrivateFile(Path file, String content) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } else {
      Files.createFile(file);
    }
    Files.writeString(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}

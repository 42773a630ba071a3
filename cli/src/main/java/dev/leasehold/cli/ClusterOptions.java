package dev.leasehold.cli;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster. Commands include them with {@code @Mixin}. */
public final class ClusterOptions {
  /** Where {@code dev} keeps its data unless told otherwise, relative to the working directory. */
  public static final String DEFAULT_DATA_DIRECTORY = ".leasehold";

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Data directory of a local cluster or of 'dev'. Default: LEASEHOLD_DATA_DIR, else"
              + " ./.leasehold.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "URL of a gateway or worker, or several separated by commas. Default: LEASEHOLD_URL.")
  private @Nullable String urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "File with the access token. Default with --url: LEASEHOLD_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:LEASEHOLD_CA_FILE}",
      description = "PEM certificate to trust for an https URL. Default: LEASEHOLD_CA_FILE.")
  private @Nullable Path certificateAuthorityFile;

  public @Nullable Path getDataDirectory() {
    return dataDirectory;
  }

  public @Nullable Path getCertificateAuthorityFile() {
    return certificateAuthorityFile;
  }

  /** Returns whether the command line names a cluster. */
  public boolean isSpecified() {
    return dataDirectory != null || urls != null;
  }

  /** Returns whether the cluster is selected by data directory. Flags precede the environment. */
  public boolean isLocal() {
    if (dataDirectory != null && urls != null) {
      throw new IllegalArgumentException("give either --data-dir or --url, not both");
    }
    return dataDirectory != null || findUrls() == null;
  }

  public LocalCluster openLocalCluster() throws IOException {
    if (!isLocal()) {
      throw new IllegalArgumentException("this command needs --data-dir, not --url");
    }
    if (dataDirectory != null) {
      return LocalCluster.open(dataDirectory);
    }
    String configured = System.getenv("LEASEHOLD_DATA_DIR");
    if (configured == null && !LocalCluster.exists(Path.of(DEFAULT_DATA_DIRECTORY))) {
      throw new IllegalArgumentException(
          "select a cluster with --data-dir DIR, or with --url URL and --token-file FILE");
    }
    return LocalCluster.open(Path.of(configured == null ? DEFAULT_DATA_DIRECTORY : configured));
  }

  /** Returns a client, which also provides the API URLs and the token. */
  public AdminClient createAdminClient() throws IOException {
    String urlList = findUrls();
    if (isLocal() || urlList == null) {
      LocalCluster cluster = openLocalCluster();
      return cluster.createAdminClient(
          cluster.getApiNodes(),
          readToken(tokenFile == null ? cluster.getAdminTokenFile() : tokenFile));
    }
    String tokenPath =
        tokenFile == null ? System.getenv("LEASEHOLD_TOKEN_FILE") : tokenFile.toString();
    if (tokenPath == null) {
      throw new IllegalArgumentException("--url requires --token-file");
    }
    HttpClient.Builder http = HttpClients.createBuilder(certificateAuthorityFile);
    List<URI> parsedUrls =
        List.of(urlList.split(",", -1)).stream().map(ClusterOptions::parseUrl).toList();
    return new AdminClient(http.build(), parsedUrls, readToken(Path.of(tokenPath)));
  }

  private @Nullable String findUrls() {
    return urls != null ? urls : System.getenv("LEASEHOLD_URL");
  }

  /** Checks the characters here because the HTTP client's own error would print the token. */
  private static String readToken(Path file) throws IOException {
    String token = PrivateFiles.read(file);
    if (!token.matches("\\p{Graph}+")) {
      throw new IOException(file + " must contain one token on one line");
    }
    return token;
  }

  private static URI parseUrl(String text) {
    URI url = URI.create(text.strip());
    if (url.getHost() == null || !text.strip().matches("https?://.*")) {
      throw new IllegalArgumentException(
          "--url '" + text + "' must have the form http[s]://HOST:PORT");
    }
    return url;
  }
}

package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import dev.leasehold.protocol.auth.IdentityProvider;
import dev.leasehold.protocol.auth.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Issue access tokens and rotate their keys.",
    subcommands = {TokenCommand.Create.class, TokenCommand.Key.class})
public final class TokenCommand {
  private static final String KEYS_PATH = "/v1/admin/token-keys";

  static final class RoleNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Stream.of(Role.values()).map(Role::getExternalName).iterator();
    }
  }

  @Command(name = "create", description = "Print a new token, or write it to a private file.")
  static final class Create extends AdminCommand {
    @Option(
        names = "--role",
        completionCandidates = RoleNames.class,
        required = true,
        paramLabel = "ROLE",
        description = "admin, service or player.")
    Role role = Role.PLAYER;

    @Option(
        names = "--subject",
        paramLabel = "ID",
        description =
            "The value of ctx.caller. A player needs the ID of its object. Default: the role.")
    @Nullable String subject;

    @Option(
        names = "--lifetime",
        paramLabel = "DURATION",
        description = "For example 90s, 15m, 12h or 30d. Default: ${DEFAULT-VALUE}.")
    String lifetime = "24h";

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "Write the token to FILE, readable only by you.")
    @Nullable Path outputFile;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      ObjectNode request =
          JsonNodeFactory.instance
              .objectNode()
              .put("role", role.getExternalName())
              .put("subject", subject)
              .put("lifetimeSeconds", parseLifetime().toSeconds());
      ObjectNode issued = (ObjectNode) client.post("/v1/admin/tokens", request);
      if (outputFile == null) {
        output.print(issued, issued.path("token").asText());
      } else {
        PrivateFiles.write(outputFile, issued.remove("token").asText());
        output.print(
            issued,
            "Wrote "
                + outputFile
                + ". The token expires at "
                + issued.path("expiresAt").asText()
                + ".");
      }
    }

    private Duration parseLifetime() {
      if (!lifetime.matches("\\d{1,9}[smhd]")) {
        throw new IllegalArgumentException(
            "--lifetime (" + lifetime + ") must be a number followed by s, m, h or d");
      }
      return Duration.parse((lifetime.endsWith("d") ? "P" : "PT") + lifetime);
    }
  }

  @Command(
      name = "key",
      description = "Manage the keys that sign tokens.",
      subcommands = {ListKeys.class, AddKey.class, RemoveKey.class})
  static final class Key {}

  @Command(
      name = "list",
      description = "List the keys, oldest first. The newest admin key signs for 'token create'.")
  static final class ListKeys extends AdminCommand {
    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode listing = client.get(KEYS_PATH);
      output.print(
          listing,
          Table.format(
              listing.path("keys"), "id", "maxRole", "issuer", "audience", "subjectPrefix"));
    }
  }

  static final class ProviderOptions {
    @Option(
        names = "--jwks-url",
        required = true,
        paramLabel = "URL",
        description = "The provider's JSON Web Key Set.")
    String jwksUrl = "";

    @Option(
        names = "--issuer",
        required = true,
        paramLabel = "ISSUER",
        description = "The required value of the claim iss.")
    String issuer = "";

    @Option(
        names = "--audience",
        required = true,
        paramLabel = "AUDIENCE",
        description = "A required value of the claim aud.")
    String audience = "";

    @Option(
        names = "--subject-prefix",
        required = true,
        paramLabel = "PREFIX",
        description = "Precedes the claim sub in the player's object ID, such as player/google-.")
    String subjectPrefix = "";
  }

  @Command(name = "add", description = "Add a key. Tokens signed by the other keys stay valid.")
  static final class AddKey extends AdminCommand {
    @ArgGroup(
        exclusive = false,
        heading = "%nTo accept an identity provider's RS256 and ES256 tokens as players:%n")
    @Nullable ProviderOptions provider;

    @Option(
        names = "--max-role",
        completionCandidates = RoleNames.class,
        paramLabel = "ROLE",
        description = "The highest role that the key can grant; player for a login server.")
    @Nullable Role maxRole;

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description =
            "Write the key to a new private FILE, as a JSON Web Key. It cannot be exported later.")
    @Nullable Path outputFile;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode key = provider == null ? addSigningKey(client) : addProvider(client, provider);
      String keyId = key.path("kid").asText();
      output.print(
          JsonNodeFactory.instance.objectNode().put("id", keyId), "Added key " + keyId + ".");
    }

    private JsonNode addProvider(AdminClient client, ProviderOptions options)
        throws IOException, InterruptedException {
      if (outputFile != null || (maxRole != null && maxRole != Role.PLAYER)) {
        throw new IllegalArgumentException(
            "--jwks-url allows neither --output nor a --max-role other than player");
      }
      return client.post(
          KEYS_PATH,
          new IdentityProvider(
              options.jwksUrl, options.issuer, options.audience, options.subjectPrefix));
    }

    private JsonNode addSigningKey(AdminClient client) throws IOException, InterruptedException {
      if (maxRole == null) {
        throw new IllegalArgumentException("either --max-role or --jwks-url is required");
      }
      if (outputFile == null && maxRole != Role.ADMIN) {
        throw new IllegalArgumentException(
            "--output is required, because only its holder can sign with this key");
      }
      if (outputFile != null && Files.exists(outputFile)) {
        throw new IllegalArgumentException("--output (" + outputFile + ") already exists");
      }
      JsonNode key = client.post(KEYS_PATH, Map.of("maxRole", maxRole.getExternalName()));
      if (outputFile != null) {
        PrivateFiles.write(outputFile, key.toString());
      }
      return key;
    }
  }

  @Command(name = "remove", description = "Remove a key, which revokes every token that it signed.")
  static final class RemoveKey extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "The key's ID.")
    String keyId = "";

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      output.print(
          client.post(KEYS_PATH + "/" + AdminClient.encode(keyId) + "/remove", Map.of()),
          "Removed key " + keyId + ".");
    }
  }
}

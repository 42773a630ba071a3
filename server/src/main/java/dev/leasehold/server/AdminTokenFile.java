package dev.leasehold.server;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Tokens;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Keeps a valid admin token in a file that only the worker's user can read. This is how an operator
 * obtains the first token, and a new one after losing all others.
 */
final class AdminTokenFile {
  private static final Duration LIFETIME = Duration.ofDays(365);
  private static final Duration MIN_REMAINING_LIFETIME = Duration.ofDays(180);

  private AdminTokenFile() {}

  /** Replaces the token unless one of {@code keys} signed it and it is far from expiry. */
  static void refreshToken(Path file, List<TokenKey> keys) throws IOException {
    if (!Files.exists(file) || !isUsable(PrivateFiles.read(file), keys)) {
      TokenKey newestKey = Tokens.selectSigningKey(keys);
      PrivateFiles.write(
          file, Tokens.issue(newestKey, Role.ADMIN, "admin", Instant.now(), LIFETIME));
    }
  }

  private static boolean isUsable(String token, List<TokenKey> keys) {
    try {
      Tokens.verify(token, keys, Instant.now().plus(MIN_REMAINING_LIFETIME));
      return true;
    } catch (ApiException e) {
      return false;
    }
  }
}

package dev.leasehold.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ReleaseCompiler;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.InvalidReleaseException;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.check.KeptChangeCheck;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongSupplier;

/** Validates releases with the script engine. {@code clockMillis} gives their load time. */
record ScriptReleaseCompiler(LongSupplier clockMillis) implements ReleaseCompiler {
  @Override
  public Release compileRelease(SortedMap<String, String> sources) {
    try {
      return new Release(
          0, sources, ScriptEngine.validateDeployment(sources, clockMillis.getAsLong()));
    } catch (InvalidReleaseException e) {
      throw createRefusal(e, "");
    }
  }

  @Override
  public void checkStoredRelease(Release release) {
    try {
      KeptChangeCheck.requireNoErrors(release.sources());
    } catch (InvalidReleaseException e) {
      throw createRefusal(
          e,
          "\nDeploy corrected scripts, or accept release %d as it is with --force"
              .formatted(release.number()));
    }
  }

  private static ApiException createRefusal(InvalidReleaseException cause, String advice) {
    byte[] details =
        new ObjectMapper()
            .valueToTree(Map.of("errors", cause.getErrors()))
            .toString()
            .getBytes(UTF_8);
    return new ApiException(
        ErrorCode.INVALID_REQUEST, cause.getMessage() + advice, "invalid_release", details);
  }
}

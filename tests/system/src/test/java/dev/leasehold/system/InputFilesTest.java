package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.transport.netty.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputFilesTest {
  @Test
  void namesFileThatIsNotUtf8(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("cluster.secret"), "{}", StandardCharsets.UTF_16);
    String expectedMessage = file + " is not valid UTF-8";
    assertThatThrownBy(() -> NodeCredentials.load(directory)).hasMessage(expectedMessage);
    assertThatThrownBy(() -> PrivateFiles.read(file)).hasMessage(expectedMessage);
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              CommandResult.execute(
                      "call",
                      "orc/1",
                      "hit",
                      "@" + file,
                      "--url=http://127.0.0.1:" + socket.getLocalPort(),
                      "--token-file=" + tokenFile)
                  .requireFailure())
          .contains(expectedMessage);
    }
  }

  @Test
  void refusesUnknownSettingOnlyInNewRelease() {
    Map<String, String> sources = new HashMap<>();
    sources.put(
        "scripts/box.js",
        "import { defineObject } from 'leasehold'; export default defineObject({});");
    var manifest = ScriptEngine.validate(sources);
    sources.put("leasehold.json", "{\"PublishLedger\": true}");

    assertThatThrownBy(() -> ScriptEngine.validate(sources))
        .hasMessageContainingAll("leasehold.json", "PublishLedger", "publishLedger");
    try (ScriptEngine engine = ScriptEngine.createDeterministic()) {
      assertThat(engine.loadRelease(new Release(1, sources, manifest))).isNotNull();
    }
  }
}

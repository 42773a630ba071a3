package dev.leasehold.admin.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/** Runs {@code bundle-world.js} in Node.js. */
final class WorldBundler {
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The script's output.
   *
   * @param inputs the files that esbuild has read, except those of installed packages
   * @param error empty on success
   */
  record Output(TreeMap<String, String> files, List<String> inputs, String error) {}

  private WorldBundler() {}

  static Output bundleFiles(Path worldDirectory, List<String> entryPoints) throws IOException {
    Process node = startNode(worldDirectory);
    try {
      try (OutputStream input = node.getOutputStream()) {
        JSON.writeValue(input, entryPoints);
      }
      byte[] json = node.getInputStream().readAllBytes();
      int exitCode = node.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new IOException("Node.js ended with exit code " + exitCode + " while it ran esbuild");
      }
      return JSON.readValue(json, Output.class);
    } finally {
      node.destroy();
    }
  }

  private static Process startNode(Path worldDirectory) throws IOException {
    try (InputStream script =
        requireNonNull(WorldBundler.class.getResourceAsStream("bundle-world.js"))) {
      return new ProcessBuilder(
              "node", "--input-type=module", "--eval", new String(script.readAllBytes(), UTF_8))
          .directory(worldDirectory.toAbsolutePath().toFile())
          .redirectError(ProcessBuilder.Redirect.INHERIT)
          .start();
    } catch (IOException e) {
      throw new IOException("TypeScript and packages need Node.js: " + e.getMessage(), e);
    }
  }
}

package dev.leasehold.system;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plays the 3D view of {@code leasehold demo} in a browser. */
class Demo3dClusterTest {
  @Test
  void demoServesPlayable3dView(@TempDir Path directory) throws Exception {
    DemoClusterTest.runBrowserTest("game-3d.test.js", directory);
  }
}

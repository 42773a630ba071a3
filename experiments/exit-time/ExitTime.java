import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Measures the time from SIGKILL until a JVM's socket closes. See README.md. */
public class ExitTime {
  private static final List<byte[]> ARRAYS = new ArrayList<>();
  private static final List<Arena> ARENAS = new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    if (arguments.length > 0) {
      runChild(arguments);
      return;
    }
    String hugeHeap = "-XX:+UseTransparentHugePages";
    String hugeMalloc = "glibc.malloc.hugetlb=1";
    String paddedMalloc =
        hugeMalloc + ":glibc.malloc.top_pad=0x4000000:glibc.malloc.mmap_threshold=0x2000000";
    measureExit("heap", 8 << 10, "-XX:-UseTransparentHugePages", "");
    measureExit("heap", 8 << 10, hugeHeap, "");
    for (int chunkBytes : new int[] {8 << 10, 1 << 20, 4 << 20}) {
      for (String tunables : List.of("", hugeMalloc, paddedMalloc)) {
        measureExit("native", chunkBytes, hugeHeap, tunables);
      }
    }
    measureExit("fragmented", 8 << 10, "-XX:TrimNativeHeapInterval=0", paddedMalloc);
    measureExit("fragmented", 8 << 10, "-XX:TrimNativeHeapInterval=200", paddedMalloc);
  }

  private static void measureExit(String kind, int chunkBytes, String option, String tunables)
      throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ProcessBuilder builder =
          new ProcessBuilder(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "-Xmx2g",
                  "-Xms2g",
                  "-Xmn1500m",
                  "-XX:+UseG1GC",
                  option,
                  "-cp",
                  ".",
                  "ExitTime",
                  kind,
                  "" + chunkBytes,
                  "" + server.getLocalPort())
              .inheritIO();
      builder.environment().put("GLIBC_TUNABLES", tunables);
      Process child = builder.start();
      try (Socket socket = server.accept()) {
        String hugePages =
            Files.readAllLines(Path.of("/proc/" + child.pid() + "/smaps_rollup")).stream()
                .filter(line -> line.startsWith("AnonHugePages"))
                .findFirst()
                .orElseThrow();
        long startNanos = System.nanoTime();
        child.destroyForcibly();
        socket.getInputStream().read();
        System.out.printf(
            "%s %d KiB %s [%s]: %d ms, %s%n",
            kind,
            chunkBytes >> 10,
            option,
            tunables,
            (System.nanoTime() - startNanos) / 1_000_000,
            hugePages);
      }
    }
  }

  private static void runChild(String[] arguments) throws Exception {
    int chunkBytes = Integer.parseInt(arguments[1]);
    for (int byteCount = 0; byteCount < 512 << 20; byteCount += chunkBytes) {
      if (arguments[0].equals("heap")) {
        ARRAYS.add(new byte[chunkBytes]);
      } else {
        ARENAS.add(Arena.ofConfined());
        ARENAS.getLast().allocate(chunkBytes);
      }
    }
    if (arguments[0].equals("fragmented")) {
      for (int index = 0; index < ARENAS.size(); index += 50) {
        ARENAS.get(index).close();
      }
      Thread.sleep(600);
    }
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[2]))) {
      socket.getInputStream().read();
    }
  }
}

package dev.leasehold.admin.data;

import static dev.leasehold.admin.data.OpenWorkExportTest.addRoute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each group of the fake cluster has one entry, whose value is the active release. */
class BackupWriterTest {
  @TempDir Path directory;

  @Test
  void backupOmitsReleaseThatIsActivatedWhileShardsAreRead() throws Exception {
    writeBackup(/* deployingGroupId= */ 0);

    List<Byte> values = new ArrayList<>();
    new BackupReader(directory)
        .readEntries(Frame.CONTROL_GROUP_ID, (_, value) -> values.add(value[0]));
    assertThat(values).containsExactly((byte) 1);
  }

  @Test
  void backupMustStartAgainIfReleaseIsActivatedBeforeControlGroupIsRead() {
    assertThatThrownBy(() -> writeBackup(Frame.CONTROL_GROUP_ID))
        .isInstanceOfSatisfying(
            AdminException.class,
            error ->
                assertThat(error.getStatus()).isEqualTo(ErrorCode.UNAVAILABLE.getHttpStatus()));
    assertThat(directory).isEmptyDirectory();
  }

  /** Activates release 2 just before the first page of {@code deployingGroupId} is read. */
  private void writeBackup(int deployingGroupId) throws IOException, InterruptedException {
    AtomicInteger release = new AtomicInteger(1);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    addRoute(
        server,
        DataRoute.TAKE_CUT,
        _ -> new DataRoute.Cut(1, ShardMap.createUniform(1, false), 0, 0, release.get()));
    addRoute(server, DataRoute.RELEASE_CUT, _ -> new ShardResponse.Done());
    addRoute(
        server, DataRoute.READ_ACTIVE_RELEASE, _ -> new DataRoute.ActiveRelease(release.get()));
    addRoute(
        server,
        DataRoute.READ_ENTRIES,
        page -> {
          if (page.groupId() == deployingGroupId) {
            release.set(2);
          }
          var entry =
              new ShardResponse.StorageEntry(new byte[] {1}, new byte[] {release.byteValue()});
          return new ShardResponse.EntryPage(page.after().length == 0 ? List.of(entry) : List.of());
        });
    server.start();
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      BackupWriter.writeBackup(new AdminClient(http, List.of(url), "token"), directory, _ -> {});
    } finally {
      server.stop(0);
    }
  }
}

package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.fuzz.FuzzTarget;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLineParser;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An import file. Each accepted line must become an object that a worker can load. */
public final class ImportTarget implements FuzzTarget {
  private static final ReleaseManifest MANIFEST =
      new ReleaseManifest(
          List.of(
              new TypeManifest(
                  "orc", List.of("hit"), List.of(), 2, 1000, true, Map.of(), List.of())));

  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        """
        \uFEFF{"id":"orc/1","state":{"a":[1,{"$bytes":"AQID"}]},"stateVersion":1,"balances":{"gold":1e3}}\r

        {"id":"orc/2","state":{},"holder":"orc/1","moveCount":2,"ticking":false,"tickNumber":7}
        {"id":"orc/3","state":{},"timers":[{"name":"t","dueTimeMs":5,"method":"hit","args":[1]}]}
        """
            .getBytes(UTF_8));
  }

  @Override
  public boolean decodeInput(byte[] input) {
    List<ShardRequest.ImportedObject> objects = new ArrayList<>();
    try {
      for (LineReader.NumberedLine line :
          new LineReader("input", new ByteArrayInputStream(input)).readBatch()) {
        objects.add(
            ObjectLineParser.parseLine(line.json())
                .buildObject(MANIFEST, List.of(), true, ObjectHistory.NONE));
      }
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
    for (ShardRequest.ImportedObject object : objects) {
      ObjectLog log = ObjectLog.load(object.objectId(), List.of(object.data()));
      assertThat(log.getScript().getStateJson()).isNotEmpty();
      assertThat(log.getWakeTimeMillis()).isEqualTo(object.wakeTimeMillis());
    }
    return true;
  }
}

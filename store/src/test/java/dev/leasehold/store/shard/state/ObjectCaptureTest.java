package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectCaptureTest {
  private static final List<String> OBJECT_IDS =
      IntStream.range(0, 2_000).mapToObj(index -> "orc/" + index).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private ShardState state;

  private record Capture(Checkpoint checkpoint, Map<String, Long> expected) {}

  @Test
  void overlappingCheckpointsIgnoreTheEntriesBetweenTheirSteps(@TempDir Path directory)
      throws IOException {
    try (TestStorage storage = new TestStorage(directory)) {
      state = new ShardState(storage.createView(), ShardMap.createUniform(1, false), 0);
      applyCommand(new Command.Register("worker"));
      ArrayDeque<Capture> captures = new ArrayDeque<>();
      int interleavedStepCount = 0;
      for (int round = 0; round < 12; round++) {
        changeObjects(1_500);
        Map<String, Long> expected = StateDigest.computeParts(state);
        captures.add(new Capture(state.captureCheckpoint(0), expected));
        changeObjects(200);
        while (random.nextInt(4) > 0 && captures.getLast().checkpoint().continueCapture()) {
          changeObjects(200);
          interleavedStepCount++;
        }
        while (captures.size() > random.nextInt(3)) {
          completeCapture(storage, captures.remove());
        }
      }
      state.objects.getView().close();
      assertThat(interleavedStepCount).isGreaterThan(5);
    }
  }

  @Test
  void cachedLogsEqualTheStoredOnes(@TempDir Path directory) throws IOException {
    try (TestStorage storage = new TestStorage(directory)) {
      state = new ShardState(storage.createView(), ShardMap.createUniform(1, false), 0);
      applyCommand(new Command.Register("worker"));
      ArrayDeque<Checkpoint> written = new ArrayDeque<>();
      ArrayDeque<StorageView> views = new ArrayDeque<>();
      for (int round = 0; round < 12; round++) {
        // The first segments are saved before there is a cache.
        state.objects.savedLogs.setMaxBytes(round < 3 ? 0 : 1 << 30);
        changeObjects(round == 3 ? 20_000 : 1_000);
        written.add(state.captureCheckpoint(0));
        changeObjects(200);
        storage.writeCheckpoint(written.getLast());
        views.add(storage.createView());
        countUncachedLogs();
        while (written.size() > (round < 4 ? 0 : round % 3)) {
          written.remove().complete(views.remove());
          countUncachedLogs();
        }
      }
      while (!written.isEmpty()) {
        written.remove().complete(views.remove());
      }
      // The second checkpoint has few of the objects.
      for (int drawCount : List.of(40_000, 100)) {
        changeObjects(drawCount);
        Checkpoint checkpoint = state.captureCheckpoint(0);
        storage.writeCheckpoint(checkpoint);
        checkpoint.complete(storage.createView());
        assertThat(countUncachedLogs()).isZero();
      }
      state.objects.getView().close();
    }
  }

  /** Also compares each owned object's cached log with the one in storage. */
  private int countUncachedLogs() {
    int count = 0;
    for (StoredObject object : state.registrations.get(1L).objects) {
      ObjectLogs.PartialImage image = state.objects.readPartialImage(object, 0);
      ObjectLogs.PartialImage completed = state.objects.savedLogs.completeImage(object, image);
      assertThat(completed.readImage(state.objects.getView()).log())
          .containsExactlyElementsOf(image.readImage(state.objects.getView()).log());
      count += completed.storedLength() > 0 ? 1 : 0;
    }
    return count;
  }

  private void completeCapture(TestStorage storage, Capture capture) throws IOException {
    storage.writeCheckpoint(capture.checkpoint());
    StorageView view = storage.createView();
    assertThat(StateDigest.computeParts(new ShardState(view, ShardMap.createUniform(1, false), 0)))
        .isEqualTo(capture.expected());
    Map<String, Long> current = StateDigest.computeParts(state);
    capture.checkpoint().complete(view);
    assertThat(StateDigest.computeParts(state)).isEqualTo(current);
  }

  private void changeObjects(int drawCount) {
    List<String> objectIds =
        random.ints(drawCount, 0, OBJECT_IDS.size()).distinct().mapToObj(OBJECT_IDS::get).toList();
    applyCommand(new Command.Acquire(1, objectIds));
    byte[] records = ReplicaPair.encodeRecords(objectIds.stream().map(this::createRecord).toList());
    applyCommand(
        new Command.Batch(1, state.registrations.get(1L).lastBatchNumber + 1, false, 0, records));
    assertThat(state.rejectedRecordCount).isZero();
  }

  private TurnRecord createRecord(String objectId) {
    StoredObject object = state.objects.getCached(objectId);
    byte[] data = new byte[random.nextInt(60)];
    random.nextBytes(data);
    int flags =
        ObjectFlags.EXISTS
            | (random.nextInt(3) == 0 ? ObjectFlags.RELEASE : 0)
            | (random.nextInt(5) == 0 ? ObjectFlags.BEGIN_SNAPSHOT | ObjectFlags.END_SNAPSHOT : 0);
    return new TurnRecord(
        objectId,
        object.getEpoch(),
        object.getVersion() + 1,
        1,
        TurnInput.NONE,
        flags,
        random.nextInt(3),
        data,
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  private void applyCommand(Command command) {
    ReplicaPair.applyCommand(state, ShardObserver.NONE, command);
  }
}

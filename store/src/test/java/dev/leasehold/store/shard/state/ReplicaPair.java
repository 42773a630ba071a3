package dev.leasehold.store.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ChannelMessage;
import dev.leasehold.protocol.shard.TurnRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Applies each command to two replicas of shard 0, and compares them. The first keeps everything in
 * memory. The second keeps every message in storage, and restarts from a checkpoint after each
 * command.
 */
final class ReplicaPair implements ShardObserver, AutoCloseable {
  static final int SHARD_COUNT = 2;

  /** The replies, events and channel messages that the first replica has published. */
  final List<String> published = new ArrayList<>();

  final ShardState state;
  private final StateInvariants invariants;
  private final TestStorage storage;
  private ShardState restarted;

  record Lease(String objectId, long registrationId, long epoch) {}

  ReplicaPair(Path directory) throws IOException {
    storage = new TestStorage(directory);
    state =
        new ShardState(
            storage.createView(), ShardMap.createUniform(SHARD_COUNT, false), Long.MAX_VALUE);
    restarted = new ShardState(storage.createView(), ShardMap.createUniform(SHARD_COUNT, false), 0);
    invariants = new StateInvariants(state);
  }

  static String findObjectId(String type, int shardId) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> type + "/" + index)
        .filter(id -> ShardMap.createUniform(SHARD_COUNT, false).getShardId(id) == shardId)
        .findFirst()
        .orElseThrow();
  }

  static byte[] encodeRecords(List<TurnRecord> records) {
    ByteWriter output = new ByteWriter();
    records.forEach(record -> TurnRecord.CODEC.write(output, record));
    return output.toByteArray();
  }

  static void applyCommand(ShardState target, ShardObserver observer, Command command) {
    new CommandApplier(target, observer)
        .applyEntry(List.of(target.prepareCommand(command, 0)), _ -> {});
  }

  void applyCommand(Command command) {
    applyCommand(state, this, command);
    applyCommand(restarted, ShardObserver.NONE, command);
    invariants.checkState();
    Map<String, Long> expected = StateDigest.computeParts(state);
    assertThat(StateDigest.computeParts(restarted)).isEqualTo(expected);
    try {
      storage.writeCheckpoint(restarted.captureCheckpoint(0));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    restarted.objects.getView().close();
    restarted = new ShardState(storage.createView(), ShardMap.createUniform(SHARD_COUNT, false), 0);
    assertThat(StateDigest.computeParts(restarted)).as("after a restart").isEqualTo(expected);
  }

  /** Registers a new executor, which tries to acquire {@code objectId}. */
  Lease acquireLease(String objectId) {
    applyCommand(new Command.Register("worker"));
    applyCommand(new Command.Acquire(state.lastRegistrationId, List.of(objectId)));
    return new Lease(objectId, state.lastRegistrationId, getObject(objectId).getEpoch());
  }

  boolean isCurrent(Lease lease) {
    return getObject(lease.objectId())
        .isLeasedTo(state.registrations.get(lease.registrationId()), lease.epoch());
  }

  StoredObject getObject(String objectId) {
    return state.objects.load(objectId);
  }

  Command.Batch createBatch(Lease lease, TurnRecord... records) {
    Registration registration = state.registrations.get(lease.registrationId());
    long batchNumber = registration == null ? 1 : registration.lastBatchNumber + 1;
    return new Command.Batch(
        lease.registrationId(), batchNumber, false, 0, encodeRecords(List.of(records)));
  }

  @Override
  public void onCallFinished(OpenCalls.Entry call, byte[] reply) {
    published.add("reply");
  }

  @Override
  public void onEvent(int handle, byte[] payload) {
    published.add("event");
  }

  @Override
  public void onChunkSent(int targetShardId, ChannelMessage.Chunk chunk) {
    published.add("channel message");
  }

  @Override
  public void close() throws IOException {
    state.objects.getView().close();
    restarted.objects.getView().close();
    storage.close();
  }
}

package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node opens the checkpoint of one with a larger heap. */
class SmallHeapTest {
  private static final int MESSAGE_COUNT = 40;
  private static final long HEAP_BYTES = 5_000_000;
  private static final byte[] ROOT_KEY = {'J'};

  @TempDir Path directory;

  // The stored form of the messages that a checkpoint leaves in memory.
  record Row(
      TurnInput.MessageId id, String target, long position, int contentIndex, byte[] content) {}

  record Page(List<Row> rows) {}

  record Totals(long count, long byteCount) {}

  record Root(long lastPosition, Totals stored, List<Row> lastPage) {}

  @Test
  void movesExcessPagesToDiskBeforeLoadingThem() throws Exception {
    assertLoadsWithinLimit(
        writer -> {
          for (int index = 0; index < MESSAGE_COUNT; index++) {
            writer.put(
                ByteBuffer.allocate(5).put(ROOT_KEY).putInt(index).array(),
                Codec.of(Page.class).encode(new Page(List.of(createRow(index)))));
          }
          writeRoot(writer, List.of());
        });
  }

  @Test
  void loadsOnlyPartOfTheMessagesOfFormat2() throws Exception {
    assertLoadsWithinLimit(
        writer ->
            writeRoot(
                writer,
                IntStream.range(0, MESSAGE_COUNT).mapToObj(SmallHeapTest::createRow).toList()));
  }

  private static Row createRow(int index) {
    return new Row(
        new TurnInput.MessageId(100, index + 1, 0), "box/1", index + 1, 0, new byte[100_000]);
  }

  private static void writeRoot(StorageWriter writer, List<Row> lastPage) {
    writer.put(
        ROOT_KEY, Codec.of(Root.class).encode(new Root(MESSAGE_COUNT, new Totals(0, 0), lastPage)));
  }

  private void assertLoadsWithinLimit(Consumer<StorageWriter> checkpoint) throws Exception {
    CompletableFuture<Totals> loaded = new CompletableFuture<>();
    var factory =
        new StoreNode.StateMachineFactory() {
          @Override
          public StateMachine createStateMachine(ShardContext context, StorageView view) {
            if (context.shardId() != 0) {
              return new ListStateMachine(view, () -> {});
            }
            Shard shard = new Shard(context, view);
            loaded.complete(
                new Totals(
                    shard.getState().messages.getCount(),
                    shard.getState().messages.getRecentBytes()));
            return shard;
          }

          @Override
          public long getHeapBytes() {
            return HEAP_BYTES;
          }
        };
    try (StoreFixture fixture = new StoreFixture(directory, 1, "a")) {
      StoreNodeConfig config = fixture.createConfig("a", "test", false);
      StoreSeeder.seedCluster(
          config,
          ShardMap.createUniform(config.shardCount(), false),
          (groupId, writer) -> {
            if (groupId == 0) {
              checkpoint.accept(writer);
            }
          });
      fixture.nodes.put(
          "a",
          StoreNode.start(
              config,
              fixture.network,
              new SimpleMeterRegistry(),
              fixture.fatalErrors::add,
              factory));
      fixture.waitUntilReady();
    }
    assertThat(loaded.join().count()).isEqualTo(MESSAGE_COUNT);
    assertThat(loaded.join().byteCount()).as("bytes in memory").isLessThanOrEqualTo(HEAP_BYTES / 5);
  }
}

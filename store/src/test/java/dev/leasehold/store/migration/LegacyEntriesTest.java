package dev.leasehold.store.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LegacyEntriesTest {
  private static final String FEED = "leasehold-feed/news";

  /**
   * The current {@link Command.ReserveIds} keeps that feed, so the import after it would be lost.
   */
  @Test
  void importOfFormat4ReplacesAnUnusedFeedOfARestoredCluster(@TempDir Path directory)
      throws IOException {
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database = GroupDatabase.open(directory, null, options)) {
      StorageView view = database.createView(_ -> {});
      ShardState state = new ShardState(view, ShardMap.createProvisional(1), Long.MAX_VALUE);
      var entries = new LegacyEntries(state, 0, LegacyCheckpoints.readConsumedSets(view, 1));
      List<Command> commands =
          List.of(
              new Command.SkipSequences(1_700_000_000_000L),
              createImport(ObjectFlags.EXISTS | ObjectFlags.UNUSED_FEED),
              new Command.ReserveIds(List.of(FEED), true),
              createImport(ObjectFlags.EXISTS));

      entries.prepareEntry(Command.Entry.CODEC.encode(new Command.Entry(3, commands))).run();

      assertThat(state.getSettings().getRestoreId()).isPositive();
      assertThat(state.objects.load(FEED).hasAnyFlag(ObjectFlags.EXISTS)).isTrue();
      assertThat(state.objects.load(FEED).hasAnyFlag(ObjectFlags.UNUSED_FEED)).isFalse();
      state.close();
    }
  }

  private static Command createImport(int flags) {
    return new Command.Import(
        List.of(new ShardRequest.ImportedObject(FEED, flags, 0, 0, new byte[1])));
  }
}

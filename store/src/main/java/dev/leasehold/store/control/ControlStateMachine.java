package dev.leasehold.store.control;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.ReleaseSummary;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the control group: releases, world settings, token keys and the node registry.
 *
 * <p>Storage has one key for the {@link ControlState}, one for the registry, cells and shard plan,
 * and one per release. A release stays in memory only until a checkpoint contains it.
 */
public final class ControlStateMachine implements StateMachine {
  private static final byte[] STATE_KEY = {'C'};
  private static final byte[] NODES_KEY = {'N'};
  private static final byte RELEASE_KEY_PREFIX = 'R';
  private static final Codec<Release> RELEASE_CODEC = Codec.of(Release.class);
  private static final Codec<NodeTable> NODES_CODEC = Codec.of(NodeTable.class);

  private record NodeTable(
      Map<String, NodeInfo> nodes,
      @Added @Nullable CellAssignment cells,
      @Added @Nullable ShardPlan shardPlan,
      @Added long archivedCutMillis) {}

  public final ArchiveAge archiveAge = new ArchiveAge();
  private final ShardHosts hosts;
  private final Supplier<ClusterRouter> routerFactory;
  private final BooleanSupplier isDataLossAccepted;
  private final ControlState state;
  private final Map<String, NodeInfo> nodes = new TreeMap<>();
  private final Map<Integer, Release> unsavedReleases = new TreeMap<>();

  /** By release number, what {@link #findReleaseWithHistory} has derived. */
  private final TreeMap<Integer, List<Release.ReplacedVersion>> derivedVersions = new TreeMap<>();

  private CellAssignment cells = CellAssignment.EMPTY;

  /** Null until the shards first change. A backup omits it, because its manifest has the map. */
  private @Nullable ShardPlan shardPlan;

  private StorageView view;
  private boolean isDirty;
  private @Nullable ControlLeader leader;

  /** Creates a replica without a store node, whose cluster can gain no shard. */
  public ControlStateMachine(
      ShardMap shardMap,
      Supplier<ClusterRouter> routerFactory,
      BooleanSupplier isDataLossAccepted,
      StorageView view) {
    this(new FixedShardHosts(shardMap), routerFactory, isDataLossAccepted, view);
  }

  /** {@code routerFactory} returns a new router, not yet started, on the group's loop. */
  public ControlStateMachine(
      ShardHosts hosts,
      Supplier<ClusterRouter> routerFactory,
      BooleanSupplier isDataLossAccepted,
      StorageView view) {
    this.isDataLossAccepted = isDataLossAccepted;
    this.hosts = hosts;
    this.routerFactory = routerFactory;
    this.view = view;
    byte[] savedState = view.get(STATE_KEY);
    state = savedState == null ? new ControlState() : ControlState.decode(savedState);
    byte[] savedNodes = view.get(NODES_KEY);
    if (savedNodes != null) {
      NodeTable table = NODES_CODEC.decode(savedNodes);
      nodes.putAll(table.nodes());
      cells = requireNonNullElse(table.cells(), cells);
      shardPlan = table.shardPlan();
      archiveAge.setCutTimeMillis(table.archivedCutMillis());
    }
  }

  /** Returns the token keys in one entry of a backup. */
  public static List<TokenKey> readTokenKeys(byte[] key, byte[] value) {
    return Arrays.equals(key, STATE_KEY)
        ? ControlState.decode(value).getConfiguration().tokenKeys()
        : List.of();
  }

  /** Returns the number of the active release in one entry of a backup, or 0. */
  public static int readActiveRelease(ShardResponse.StorageEntry entry) {
    return Arrays.equals(entry.key(), STATE_KEY)
        ? ControlState.decode(entry.value()).getConfiguration().settings().activeRelease()
        : 0;
  }

  /** Returns the release in one entry of a backup, or null. */
  public static @Nullable Release readRelease(ShardResponse.StorageEntry entry) {
    return entry.key()[0] == RELEASE_KEY_PREFIX ? RELEASE_CODEC.decode(entry.value()) : null;
  }

  /** Returns the value that a restored cluster stores for one entry of a backup. */
  public static byte[] convertBackupEntry(
      byte[] key, byte[] value, List<String> keptKeyIds, long nowMillis) {
    if (!Arrays.equals(key, STATE_KEY)) {
      return value;
    }
    ControlState restored = ControlState.decode(value);
    restored.skipEventNumbers(nowMillis);
    restored.renewTokenKeys(keptKeyIds);
    return restored.encode();
  }

  @Override
  public void apply(byte[] entry) {
    ControlRequest.Change request = (ControlRequest.Change) ControlRequest.CODEC.decode(entry);
    ControlResponse result = state.findResult(request.changeId());
    if (result == null) {
      result = applyChange(request.change());
      isDirty = true;
      if (!(request.change() instanceof ControlChange.UpdateNodes
          || request.change() instanceof ControlChange.AssignCells
          || request.change() instanceof ControlChange.RecordArchivedCut
          || request.change() instanceof ControlChange.SetShardPlan)) {
        state.saveResult(request.changeId(), result);
      }
    }
    if (leader != null) {
      leader.onApplied(request, result);
    }
  }

  private ControlResponse applyChange(ControlChange change) {
    return switch (change) {
      case ControlChange.AddRelease add -> {
        ControlResponse result = state.addRelease(add);
        if (result instanceof ControlResponse.ReleaseAdded(int number)) {
          unsavedReleases.put(number, add.release().withNumber(number));
        }
        yield result;
      }
      case ControlChange.ActivateRelease(int number, int previousNumber) -> {
        Release release = findRelease(number);
        yield release == null
            ? describeMissingRelease(number)
            : state.activateRelease(
                release,
                previousNumber,
                findRelease(state.getConfiguration().settings().activeRelease()));
      }
      case ControlChange.SetTicksPaused(boolean isPaused, long timeMillis) ->
          state.setTicksPaused(isPaused, timeMillis);
      case ControlChange.SetMethodDisabled(String method, boolean isDisabled) ->
          state.setMethodDisabled(method, isDisabled);
      case ControlChange.AddTokenKey(TokenKey key) -> state.addTokenKey(key);
      case ControlChange.RemoveTokenKey(String keyId) -> state.removeTokenKey(keyId);
      case ControlChange.RecordImport imported -> state.recordImport(imported);
      case ControlChange.ActivateFormat(int version) -> state.activateFormat(version);
      case ControlChange.RecordDataLoss(long timeMillis) -> state.recordDataLoss(timeMillis);
      case ControlChange.RepublishSettings _ -> state.republishSettings();
      case ControlChange.AdoptSettings adopt -> adoptSettings(adopt);
      case ControlChange.AssignCells assign -> {
        cells = assign.cells();
        yield new ControlResponse.Done();
      }
      case ControlChange.RecordArchivedCut(long timeMillis) -> {
        archiveAge.setCutTimeMillis(timeMillis);
        yield new ControlResponse.Done();
      }
      case ControlChange.SetShardPlan set -> {
        shardPlan = set.plan();
        yield new ControlResponse.Done();
      }
      case ControlChange.UpdateNodes update -> {
        update.removedNames().forEach(nodes::remove);
        update.nodes().forEach(node -> nodes.put(node.name(), node));
        yield new ControlResponse.Done();
      }
    };
  }

  private ControlResponse adoptSettings(ControlChange.AdoptSettings adopt) {
    WorldSettings own = state.getConfiguration().settings();
    if (adopt.settings().version() <= own.version()) {
      return new ControlResponse.Done();
    }
    // Objects name the releases that they ran on, and a shard rejects the records of a lower one.
    Release substitute =
        findRelease(own.activeRelease() > 0 ? own.activeRelease() : state.getReleaseCount());
    for (int count = adopt.settings().activeRelease() - state.getReleaseCount();
        count > 0 && substitute != null;
        count--) {
      applyChange(
          new ControlChange.AddRelease(
              substitute.createSubstitute(),
              adopt.timeMillis(),
              "Copy of release " + substitute.number() + " that replaces a lost release"));
    }
    applyChange(
        new ControlChange.ActivateRelease(adopt.settings().activeRelease(), own.activeRelease()));
    return state.adoptSettings(adopt.settings());
  }

  @Override
  public Checkpoint captureCheckpoint() {
    List<ShardResponse.StorageEntry> entries = new ArrayList<>();
    List<Release> releases = List.copyOf(unsavedReleases.values());
    if (isDirty) {
      entries.add(new ShardResponse.StorageEntry(STATE_KEY, state.encode()));
      entries.add(
          new ShardResponse.StorageEntry(
              NODES_KEY,
              NODES_CODEC.encode(
                  new NodeTable(nodes, cells, shardPlan, archiveAge.getCutTimeMillis()))));
      releases.forEach(release -> entries.add(toEntry(release)));
      isDirty = false;
    }
    return new Checkpoint() {
      @Override
      public void writeTo(StorageWriter writer) {
        entries.forEach(entry -> writer.put(entry.key(), entry.value()));
      }

      @Override
      public void complete(StorageView newView) {
        view.close();
        view = newView;
        releases.forEach(release -> unsavedReleases.remove(release.number()));
      }
    };
  }

  @Override
  public void answerAsReplica(LinkMessage.Request request, Link client) {
    try {
      Release release =
          ControlRequest.CODEC.decode(request.body()) instanceof ControlRequest.GetRelease get
                  && get.restoreId() == state.getConfiguration().settings().getRestoreId()
              ? findReleaseWithHistory(get.number())
              : null;
      if (release != null) {
        client.send(
            new LinkMessage.Response(
                request.requestId(),
                ControlResponse.CODEC.encode(new ControlResponse.ReleaseFound(release))));
      }
    } catch (DecodingException _) {
      client.closeConnection();
    }
  }

  @Override
  public Leader startLeader(ReplicatedLog log) {
    leader = new ControlLeader(this, log, routerFactory.get());
    leader.start();
    archiveAge.setLeading(true);
    return leader;
  }

  @Override
  public void close() {
    view.close();
  }

  boolean isDataLossAccepted() {
    return isDataLossAccepted.getAsBoolean();
  }

  void detachLeader() {
    archiveAge.setLeading(false);
    leader = null;
  }

  ControlState getState() {
    return state;
  }

  ShardHosts getHosts() {
    return hosts;
  }

  @Nullable ShardPlan findShardPlan() {
    return shardPlan;
  }

  CellAssignment getCells() {
    return cells;
  }

  /** Returns a live, read-only view of the registry by node name. */
  Map<String, NodeInfo> getNodes() {
    return Collections.unmodifiableMap(nodes);
  }

  @Nullable Release findRelease(int number) {
    Release release = unsavedReleases.get(number);
    if (release != null || number > state.getReleaseCount()) {
      return release;
    }
    byte[] saved = view.get(createReleaseKey(number));
    return saved == null ? null : RELEASE_CODEC.decode(saved);
  }

  /**
   * Like {@link #findRelease}, but derives the {@link Release#replacedVersions} of a release with
   * migrations, which formats before 4 did not store.
   */
  @Nullable Release findReleaseWithHistory(int number) {
    Release release = findRelease(number);
    if (release == null
        || !release.replacedVersions().isEmpty()
        || (release.reversals().isEmpty()
            && release.manifest().types().stream().allMatch(type -> type.stateVersion() == 1))) {
      return release;
    }
    List<ReleaseSummary> summaries = state.listReleases().releases();
    if (!summaries.get(number - 1).wasActivated()) {
      return release;
    }
    Release previous = null;
    for (int next = requireNonNullElse(derivedVersions.floorKey(number), 1);
        next <= number;
        next++) {
      if (summaries.get(next - 1).wasActivated()) {
        Release current = requireNonNull(findRelease(next));
        previous =
            previous == null
                ? new Release(
                    next,
                    current.sources(),
                    current.manifest(),
                    current.canary(),
                    current.reversals(),
                    derivedVersions.getOrDefault(next, List.of()),
                    current.copiedRelease())
                : current.withPredecessor(
                    previous,
                    previous.canary() == null
                        ? previous
                        : requireNonNullElse(findRelease(previous.getBaseNumber()), previous));
        derivedVersions.put(next, previous.replacedVersions());
      }
    }
    return previous;
  }

  /**
   * Returns the next entry of a backup. The state comes first, and releases are immutable, so the
   * pages need no common cut.
   */
  public List<ShardResponse.StorageEntry> readEntries(byte[] afterKey) {
    if (Arrays.compareUnsigned(afterKey, STATE_KEY) < 0) {
      return List.of(new ShardResponse.StorageEntry(STATE_KEY, state.encode()));
    }
    int previousNumber =
        afterKey[0] == RELEASE_KEY_PREFIX ? ByteBuffer.wrap(afterKey).getInt(1) : 0;
    Release release = findRelease(previousNumber + 1);
    return release == null ? List.of() : List.of(toEntry(release));
  }

  static ControlResponse describeMissingRelease(int number) {
    return new ControlResponse.Failure(
        ErrorCode.NOT_FOUND, "release " + number + " does not exist");
  }

  private static ShardResponse.StorageEntry toEntry(Release release) {
    return new ShardResponse.StorageEntry(
        createReleaseKey(release.number()), RELEASE_CODEC.encode(release));
  }

  private static byte[] createReleaseKey(int number) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(RELEASE_KEY_PREFIX).putInt(number).array();
  }
}

package dev.leasehold.object.bulk;

import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.TickClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One line of an import or export file.
 *
 * @param state UTF-8 JSON
 * @param stateVersion 0 for the version of the active release
 * @param ticking null if the object ticks whenever its type does
 * @param needsRuntimeFile marks the first line of an export
 */
public record ObjectLine(
    String id,
    byte[] state,
    int stateVersion,
    @Nullable String holder,
    long moveCount,
    Map<String, Long> balances,
    @Nullable Boolean ticking,
    long tickNumber,
    List<ObjectTimer> timers,
    boolean needsRuntimeFile) {

  /**
   * Describes a stored object. {@code custody} may be a settled version of the one in {@code log}.
   */
  public static ObjectLine describeObject(
      ObjectHeader header, ObjectLog log, AssetLedger custody, boolean isFirstLine) {
    boolean isStopped = log.getSchedule().isStopped();
    boolean hasTicks = isStopped || (header.flags() & ObjectFlags.TICKING) != 0;
    return new ObjectLine(
        header.objectId(),
        log.getScript().getStateJson(),
        log.getScript().getStateVersion(),
        custody.getHolder(),
        custody.getMoveCount(),
        custody.getBalances(),
        hasTicks ? !isStopped : null,
        header.tickNumber(),
        log.getSchedule().listTimers(),
        isFirstLine);
  }

  /**
   * Builds the stored object. Its type may be missing from {@code manifest} if it has a {@code
   * stateVersion}.
   *
   * @throws IllegalArgumentException if it has neither, or its state cannot be saved
   */
  public ShardRequest.ImportedObject buildObject(
      ReleaseManifest manifest,
      List<ImportBatch.HeldItem> inventory,
      boolean notifiesHolder,
      ObjectHistory history) {
    return buildObject(
        ObjectLog.createEmpty(id), manifest, TickClock.INITIAL, inventory, notifiesHolder, history);
  }

  ShardRequest.ImportedObject buildObject(ImportRelease release, ImportBatch.Line line) {
    return buildObject(ObjectLog.createEmpty(id), release, line);
  }

  private ShardRequest.ImportedObject buildObject(
      ObjectLog log, ImportRelease release, ImportBatch.Line line) {
    return buildObject(
        log,
        release.selectManifest(this),
        release.tickClock(),
        line.inventory(),
        line.notifiesHolder(),
        line.history());
  }

  /** As {@link #buildObject}, in parts of about {@code partBytes} that must be sent in order. */
  public List<ShardRequest.ImportedObject> buildParts(
      ImportRelease release, ImportBatch.Line line, int partBytes) {
    ObjectLog log = ObjectLog.createEmpty(id);
    int flags = buildObject(log, release, line).flags();
    List<byte[]> logParts = log.encodeSnapshotParts(partBytes);
    List<ShardRequest.ImportedObject> parts = new ArrayList<>();
    String originDigest = computeOriginDigest();
    CRC32C content = new CRC32C();
    long previousChecksum = 0;
    for (byte[] data : logParts) {
      content.update(data);
      long checksum = ((parts.size() + 1L) << Integer.SIZE) | content.getValue();
      var part =
          new ShardRequest.ImportPart(
              previousChecksum, checksum, parts.size() == logParts.size() - 1);
      parts.add(
          new ShardRequest.ImportedObject(
              id, flags, tickNumber, log.getWakeTimeMillis(), data, originDigest, part));
      previousChecksum = checksum;
    }
    return parts;
  }

  private ShardRequest.ImportedObject buildObject(
      ObjectLog log,
      ReleaseManifest manifest,
      TickClock tickClock,
      List<ImportBatch.HeldItem> inventory,
      boolean notifiesHolder,
      ObjectHistory history) {
    TypeManifest type = manifest.findType(ObjectIds.getType(id));
    if (type == null && stateVersion == 0) {
      throw new IllegalArgumentException(describeMissingType(id));
    }
    log.getScript()
        .importStateJson(
            state, type != null && stateVersion == 0 ? type.stateVersion() : stateVersion);
    AssetLedger custody = log.getExchanges().getLedger();
    balances.forEach(custody::adjustBalance);
    inventory.forEach(item -> custody.addItem(item.id(), item.moveCount()));
    if (!inventory.isEmpty()) {
      custody.setCursorKey(
          inventory.stream().map(ImportBatch.HeldItem::id).toList().hashCode() | 1);
    }
    if (holder != null) {
      custody.setInitialHolder(holder, moveCount);
      history.moves().stream()
          .filter(move -> move.moveCount() <= moveCount)
          .forEach(custody::recordMove);
      if (notifiesHolder) {
        log.getExchanges().scheduleHolderNotification();
      }
    }
    boolean isStopped = ticking != null && !ticking;
    log.getSchedule().setStopped(isStopped);
    timers.forEach(TimerArguments::checkArguments);
    timers.forEach(log.getSchedule()::setTimer);
    boolean hasTicks =
        ticking != null || (type != null && type.tickIntervalMillis() > 0 && !history.isDormant());
    long pauseStartMillis = tickClock.pauseStartMillis();
    if (hasTicks
        && !isStopped
        && type != null
        && type.tickIntervalMillis() > 0
        && pauseStartMillis != 0) {
      // Its ticks fall due from the resumption on, however late its owner learns of that.
      log.getSchedule().followClock(tickClock, pauseStartMillis);
      log.getSchedule().planNextTick(id, type.tickIntervalMillis(), pauseStartMillis);
    }
    int flags =
        ObjectFlags.EXISTS
            | ObjectFlags.IMPORTED
            | (hasTicks && !isStopped ? ObjectFlags.TICKING : 0)
            | (history.isUnusedFeed() ? ObjectFlags.UNUSED_FEED : 0)
            | (log.hasOpenWork() ? ObjectFlags.OPEN_WORK : 0);
    return new ShardRequest.ImportedObject(
        id,
        flags,
        tickNumber,
        log.getWakeTimeMillis(),
        log.encodeChanges(
            history.version(),
            history.version() - history.unchangedVersionCount(),
            history.skippedVersions()),
        computeOriginDigest(),
        null);
  }

  /**
   * Identifies the content of a feed, service or segment, which an import must not skip; otherwise
   * null.
   */
  @Nullable String computeOriginDigest() {
    String type = ObjectIds.getType(id);
    if (!type.startsWith(RuntimeTypes.PREFIX) || type.equals(RuntimeTypes.GATEWAY.name())) {
      return null;
    }
    return UUID.nameUUIDFromBytes(state).toString();
  }

  /**
   * Returns why the release cannot run this object, or null. Only an export may have such lines.
   */
  @Nullable String findReleaseMismatch(ReleaseManifest manifest) {
    TypeManifest type = manifest.findType(ObjectIds.getType(id));
    if (type == null) {
      return describeMissingType(id);
    }
    return stateVersion > type.stateVersion()
        ? "stateVersion (%d) is above that of type '%s' in the active release (%d)"
            .formatted(stateVersion, type.name(), type.stateVersion())
        : null;
  }

  /** Returns a method that a timer names and the object's type lacks, or null. */
  @Nullable String findUnknownTimerMethod(ReleaseManifest manifest) {
    TypeManifest type = manifest.findType(ObjectIds.getType(id));
    return timers.stream()
        .map(ObjectTimer::method)
        .filter(
            method ->
                type != null
                    && !type.methods().contains(method)
                    && !method.startsWith("leasehold:"))
        .findFirst()
        .orElse(null);
  }

  private static String describeMissingType(String objectId) {
    return "the active release has no type '" + ObjectIds.getType(objectId) + "'";
  }
}

package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.script.replay.LogEntry;
import dev.leasehold.script.replay.LogEntryCodec;
import dev.leasehold.script.state.NodeUses;
import dev.leasehold.script.state.StateTree;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An object's sections, parsed: the snapshot that the log starts from, and all entries after its
 * beginning.
 *
 * <p>The first byte of a section is its type. The high four bits of the type are the format
 * version.
 */
final class SavedLog {

  /** The first delta of an object; it applies to an empty state. */
  static final int FIRST_DELTA = 0x10;

  static final int DELTA = 0x11;

  /** The state version, the next handler ID, and the first bytes of a snapshot. */
  static final int FIRST_CHUNK = 0x12;

  static final int CHUNK = 0x13;

  /** A part of the snapshot's {@link HandlerSnapshot}. */
  static final int HANDLER_CHUNK = 0x14;

  /** Nodes can take 40 times the bytes of the deltas that define them. */
  private static final long RELEASE_INTERVAL_BYTES = HeapUsage.MAX_BYTES / 512;

  private static final byte[] NO_CHANGES = {};

  private final HeapGuard guard;

  /** Begins with the entries and the removed nodes of the snapshot's {@link HandlerSnapshot}. */
  final List<LogEntry> entries = new ArrayList<>();

  /** The first of {@link #entries}, which precede the snapshot's state. */
  private final List<HandlerSnapshot.Entry> earlierEntries;

  final int handlerSnapshotBytes;
  final byte[] snapshot;
  private final LegacyDeltas legacyDeltas;
  int stateVersion;
  long nextHandlerId = 1;

  /** The next handler ID when the latest unfinished snapshot began, or 0 if there is none. */
  long unfinishedSnapshotHandlerId;

  long byteSize;

  /** False while {@link #appendSections} may follow, whose deltas can name any node. */
  boolean isComplete;

  private boolean hasBase;
  private boolean isKnownUnambiguous;

  /** The result of {@link #buildPrefix}, until {@link #takeBuilder}. */
  private @Nullable StateBuilder prefix;

  private final LongOpenHashSet unfinishedHandlerIds = new LongOpenHashSet(1);

  /**
   * The log is cut only where a complete snapshot begins, so any snapshot after the first can be
   * ignored.
   */
  SavedLog(Iterable<byte[]> sections, HeapGuard guard) {
    this.guard = guard;
    List<byte[]> chunks = new ArrayList<>();
    List<byte[]> handlerChunks = new ArrayList<>();
    readSections(sections, chunks, handlerChunks);
    snapshot = joinChunks(chunks, guard);
    byte[] handlerSnapshot = joinChunks(handlerChunks, guard);
    handlerSnapshotBytes = handlerSnapshot.length;
    HandlerSnapshot handlers = HandlerSnapshot.decode(handlerSnapshot);
    earlierEntries = handlers.entries();
    entries.addAll(0, handlers.removedNodes().stream().map(LogEntry.Change::new).toList());
    entries.addAll(0, earlierEntries.stream().map(HandlerSnapshot.Entry::logEntry).toList());
    trackHandlers(0);
    legacyDeltas = new LegacyDeltas(entries, /* isRepaired= */ handlerSnapshotBytes > 0);
  }

  /** Adds the sections that follow the earlier ones. The base snapshot precedes them whole. */
  void appendSections(Iterable<byte[]> sections) {
    int startIndex = entries.size();
    readSections(sections, List.of(), List.of());
    trackHandlers(startIndex);
  }

  private void readSections(
      Iterable<byte[]> sections, List<byte[]> chunks, List<byte[]> handlerChunks) {
    boolean isInBaseSnapshot = false;
    for (byte[] section : sections) {
      ByteReader input = new ByteReader(section);
      int type = input.readByte();
      byteSize += section.length;
      if (type == FIRST_DELTA || type == DELTA) {
        hasBase |= type == FIRST_DELTA;
        while (hasBase && input.hasRemaining()) {
          entries.add(LogEntryCodec.readEntry(input));
        }
        continue;
      } else if (type == FIRST_CHUNK) {
        isInBaseSnapshot = !hasBase;
        int snapshotStateVersion = input.readInt();
        if (hasBase) {
          unfinishedSnapshotHandlerId = input.readLong();
        } else {
          stateVersion = snapshotStateVersion;
          nextHandlerId = input.readLong();
          hasBase = true;
        }
      } else if (type != CHUNK && type != HANDLER_CHUNK) {
        throw new DecodingException(
            "Unknown script section type " + type + "; a newer version may have written it");
      }
      if (isInBaseSnapshot) {
        (type == HANDLER_CHUNK ? handlerChunks : chunks)
            .add(Arrays.copyOfRange(section, input.getPosition(), section.length));
      }
    }
    if (!hasBase && byteSize > 0) {
      throw new DecodingException("The object log has neither a snapshot nor a first delta");
    }
  }

  private void trackHandlers(int startIndex) {
    for (LogEntry entry : entries.subList(startIndex, entries.size())) {
      if (entry instanceof LogEntry.Suspension suspension) {
        unfinishedHandlerIds.add(suspension.handlerId());
      } else if (entry instanceof LogEntry.Finish(long handlerId)) {
        unfinishedHandlerIds.remove(handlerId);
      }
    }
  }

  /** Leaves {@code chunks} empty. */
  private static byte[] joinChunks(List<byte[]> chunks, HeapGuard guard) {
    if (chunks.size() == 1) {
      return chunks.removeFirst();
    }
    int byteCount = chunks.stream().mapToInt(chunk -> chunk.length).sum();
    guard.requireHeap(byteCount, byteCount);
    ByteWriter output = new ByteWriter(byteCount);
    chunks.forEach(chunk -> output.writeRaw(chunk, 0, chunk.length));
    chunks.clear();
    return output.getBuffer();
  }

  private static byte[] getChanges(LogEntry entry) {
    return switch (entry) {
      case LogEntry.Change change -> change.changes();
      case LogEntry.HandlerStep step -> step.changes();
      default -> NO_CHANGES;
    };
  }

  /** Applies the entries to a tree, one at a time. */
  final class StateBuilder {
    final StateTree tree = StateTree.beginLoad(guard);
    private int nextIndex;
    private long bytesSinceRelease;
    private @Nullable NodeUses nodeUses;

    private StateBuilder() {
      loadSnapshotIfDue();
    }

    boolean hasNextEntry() {
      return nextIndex < entries.size();
    }

    /**
     * Returns the entry.
     *
     * @param replayer takes a step and, if that precedes the snapshot, its reads. It returns
     *     whether it has applied the step's changes by running it again
     */
    LogEntry applyNextEntry(BiPredicate<LogEntry.HandlerStep, byte @Nullable []> replayer) {
      byte[] reads =
          nextIndex < earlierEntries.size() ? earlierEntries.get(nextIndex).reads() : null;
      LogEntry entry = legacyDeltas.repairEntry(tree, nextIndex++);
      if (entry instanceof LogEntry.Change change) {
        tree.applyDelta(change.changes());
      } else if (entry instanceof LogEntry.HandlerStep step
          && !replayer.test(step, reads)
          && reads == null) {
        tree.applyDelta(step.changes());
      }
      loadSnapshotIfDue();
      bytesSinceRelease += getChanges(entry).length;
      if (bytesSinceRelease > RELEASE_INTERVAL_BYTES
          && isComplete
          && nextIndex >= Math.max(earlierEntries.size(), legacyDeltas.getEndIndex())) {
        releaseUnusedNodes();
      }
      return entry;
    }

    /** An entry that is appended before the replay ends names no node but the root. */
    private void releaseUnusedNodes() {
      if (nodeUses == null) {
        nodeUses = new NodeUses(tree);
        for (int index = nextIndex; index < entries.size(); index++) {
          nodeUses.addDelta(index, getChanges(entries.get(index)));
        }
      }
      nodeUses.releaseNodes(nextIndex);
      bytesSinceRelease = 0;
    }

    private void loadSnapshotIfDue() {
      if (nextIndex == earlierEntries.size()) {
        tree.loadSnapshot(snapshot);
      }
    }
  }

  /** Returns a builder that has not passed the oldest unfinished handler. */
  StateBuilder takeBuilder() {
    StateBuilder builder = prefix == null ? new StateBuilder() : prefix;
    prefix = null;
    return builder;
  }

  /** Builds the state without replaying a handler. */
  StateTree buildState() {
    StateBuilder builder = takeBuilder();
    while (builder.hasNextEntry()) {
      builder.applyNextEntry((_, _) -> false);
    }
    builder.tree.endLoad();
    return builder.tree;
  }

  /** Applies the entries that precede the oldest unfinished handler. */
  void buildPrefix() {
    StateBuilder builder = takeBuilder();
    while (builder.hasNextEntry()
        && !(entries.get(builder.nextIndex) instanceof LogEntry.Suspension suspension
            && unfinishedHandlerIds.contains(suspension.handlerId()))) {
      builder.applyNextEntry((_, _) -> false);
    }
    prefix = builder;
  }

  /** Rules out ambiguous keys where that takes no work which a replay would have to repeat. */
  boolean mayBeAmbiguous() {
    if (legacyDeltas.getEndIndex() == 0 || isKnownUnambiguous) {
      return false;
    }
    buildPrefix();
    isKnownUnambiguous =
        requireNonNull(prefix).nextIndex >= legacyDeltas.getEndIndex()
            && !prefix.tree.hasLoadedAmbiguousDelta();
    return !isKnownUnambiguous;
  }

  long estimateHeapBytes() {
    return byteSize + (prefix == null ? 0 : prefix.tree.estimateHeapBytes());
  }
}

package dev.leasehold.store.shard;

import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.SendWindow;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends executors the logs of objects. Followers do this, so that a failover takes neither the
 * leader's processors nor its link. The replica's loop copies only the part of a log that follows
 * the latest checkpoint.
 */
final class LogServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogServer.class);

  private static final int MAX_FRAME_BYTES = 1 << 20;

  // A follower learns of a commit only with the next entry, so a request can arrive too early. A
  // replica refuses it sooner if it applies nothing meanwhile than if it is catching up.
  private static final long POLL_INTERVAL_NANOS = 2_000_000;
  private static final int MAX_IDLE_POLL_COUNT = 20;
  private static final int MAX_POLL_COUNT = 200;

  /** {@code tailRequest} is null if the whole log is sent. */
  private record Source(
      StoredObject object,
      ObjectLogs.PartialImage image,
      ReplicaMessage.@Nullable LogRequest tailRequest) {
    ReplicaMessage.LogPart createPart(ObjectImage content) {
      return new ReplicaMessage.LogPart(
          content, tailRequest == null ? 0 : tailRequest.baseVersion());
    }
  }

  private final ShardState state;
  private final EventLoop loop;
  private final Executor backgroundExecutor;
  private final ObjectTable objects;
  private final OutputBudget budget;
  private boolean isClosed;

  LogServer(ShardContext context, ShardState state) {
    loop = context.loop();
    backgroundExecutor = context.backgroundExecutor();
    budget = context.outputBudget();
    this.state = state;
    objects = state.objects;
  }

  void readLogs(ReplicaMessage.ReadLogs request, Link client) {
    backgroundExecutor.execute(new Read(request, client)::readHeaders);
  }

  void close() {
    isClosed = true;
  }

  private final class Read {
    private final ReplicaMessage.ReadLogs request;
    private final Link client;
    private int pollCount;
    private int idlePollCount;
    private long appliedRecordCount;

    /** The replica has reached the logs before this index. */
    private int reachedCount;

    Read(ReplicaMessage.ReadLogs request, Link client) {
      this.request = request;
      this.client = client;
    }

    void readHeaders() {
      ObjectKeys keys =
          objects.prepareLoads(
              ObjectKeys.of(
                  request.logs().stream().map(ReplicaMessage.LogRequest::objectId).toList()));
      loop.execute(() -> runOrRefuse(() -> copyTails(keys)));
    }

    private void copyTails(ObjectKeys keys) {
      idlePollCount = appliedRecordCount == state.getAppliedRecordCount() ? idlePollCount + 1 : 0;
      appliedRecordCount = state.getAppliedRecordCount();
      if (isClosed || pollCount++ == MAX_POLL_COUNT || idlePollCount > MAX_IDLE_POLL_COUNT) {
        client.send(new ReplicaMessage.Refusal(request.requestId()));
        return;
      }
      for (; reachedCount < keys.size(); reachedCount++) {
        StoredObject object = objects.load(keys, reachedCount);
        boolean isReached =
            request.logs().get(reachedCount).isReachedBy(object.getEpoch(), object.getVersion());
        objects.evictIfUnused(object);
        if (!isReached) {
          loop.schedule(POLL_INTERVAL_NANOS, () -> runOrRefuse(() -> copyTails(keys)));
          return;
        }
      }
      List<StoredObject> selected = new ArrayList<>(keys.size());
      for (int index = 0; index < keys.size(); index++) {
        selected.add(objects.load(keys, index));
      }
      startTransfer(selected);
      selected.forEach(objects::evictIfUnused);
    }

    private void startTransfer(List<StoredObject> selected) {
      List<StoredObject> whole = new ArrayList<>(selected.size());
      Map<StoredObject, ReplicaMessage.LogRequest> tailRequests = new LinkedHashMap<>();
      long byteCount = 0;
      for (int index = 0; index < selected.size(); index++) {
        StoredObject object = selected.get(index);
        ReplicaMessage.LogRequest log = request.logs().get(index);
        if (log.baseVersion() > 0 && object.getLogPosition().extendsVersion(log.baseVersion())) {
          tailRequests.put(object, log);
          byteCount += object.getLogLength() - log.baseLength();
        } else {
          whole.add(object);
          byteCount += object.getLogLength();
        }
      }
      if (!budget.canCopyLogs(byteCount)) {
        client.send(new ReplicaMessage.Refusal(request.requestId()));
        return;
      }
      ArrayDeque<Source> sources = new ArrayDeque<>(selected.size());
      tailRequests.forEach(
          (object, log) ->
              sources.add(
                  new Source(object, objects.readPartialImage(object, log.baseLength()), log)));
      List<ObjectLogs.PartialImage> images = objects.readPartialImages(whole);
      for (int index = 0; index < whole.size(); index++) {
        sources.add(new Source(whole.get(index), images.get(index), null));
      }
      new Transfer(request.requestId(), client, sources).requestNextFrame();
    }

    /** Another replica may be able to read what this one cannot. */
    private void runOrRefuse(Runnable step) {
      try {
        step.run();
      } catch (RuntimeException error) {
        LOGGER.error("Cannot read the logs of {} objects", request.logs().size(), error);
        client.send(new ReplicaMessage.Refusal(request.requestId()));
      }
    }
  }

  /** Sends logs one frame at a time. Its steps alternate between the loop and a reader thread. */
  private final class Transfer {
    private final long requestId;
    private final Link client;
    private final ArrayDeque<Source> sources;
    private final StorageView view = objects.getView().retain();
    private final SendWindow window;
    private final long copiedBytes;
    private boolean hasReadTails;

    // The part of the first log that was sent.
    private int sentSegmentCount;
    private long sentBytes;

    Transfer(long requestId, Link client, ArrayDeque<Source> sources) {
      this.requestId = requestId;
      this.client = client;
      this.sources = sources;
      window = new SendWindow(budget, client, loop, this::requestNextFrame);
      copiedBytes = sumBytes(ObjectLogs.PartialImage::countTailBytes);
      budget.adjustCopiedLogBytes(copiedBytes);
    }

    private long sumBytes(ToLongFunction<ObjectLogs.PartialImage> measure) {
      long byteCount = 0;
      for (Source source : sources) {
        byteCount += measure.applyAsLong(source.image());
      }
      return byteCount;
    }

    void requestNextFrame() {
      long remainingBytes = sumBytes(ObjectLogs.PartialImage::countLogBytes) - sentBytes;
      if (isClosed) {
        client.send(new ReplicaMessage.Refusal(requestId));
        releaseImages();
      } else if (window.tryReserveBytes(Math.min(remainingBytes, MAX_FRAME_BYTES))) {
        backgroundExecutor.execute(this::sendFrame);
      }
    }

    private void sendFrame() {
      try {
        readTails();
        if (!sources.isEmpty() && sources.getFirst().image().countLogBytes() > MAX_FRAME_BYTES) {
          sendSegments();
        } else {
          sendWholeImages();
        }
      } catch (RuntimeException error) {
        LOGGER.error("Cannot read the logs of {} objects", sources.size(), error);
        client.send(new ReplicaMessage.Refusal(requestId));
        sources.clear();
      }
      loop.execute(this::finishFrame);
    }

    private void readTails() {
      for (int count = hasReadTails ? 0 : sources.size(); count > 0; count--) {
        Source source = sources.removeFirst();
        ReplicaMessage.LogRequest log = source.tailRequest();
        sources.addLast(
            log == null
                ? source
                : new Source(
                    source.object(), source.image().readSuffix(view, log.baseLength()), log));
      }
      hasReadTails = true;
    }

    private void sendSegments() {
      Source source = sources.getFirst();
      ObjectImage part =
          source.image().readSegments(view, sentSegmentCount, sentBytes, MAX_FRAME_BYTES);
      part.log().forEach(segment -> client.send(new ReplicaMessage.LogPrefix(requestId, segment)));
      sentSegmentCount += part.log().size();
      sentBytes += part.countLogBytes();
      if (sentBytes == source.image().countLogBytes()) {
        sources.removeFirst();
        sentSegmentCount = 0;
        sentBytes = 0;
        client.send(
            new ReplicaMessage.Logs(
                requestId,
                List.of(source.createPart(new ObjectImage(part.header(), List.of()))),
                sources.isEmpty()));
      }
    }

    private void sendWholeImages() {
      List<ReplicaMessage.LogPart> frame = new ArrayList<>();
      long freeBytes = MAX_FRAME_BYTES;
      while (!sources.isEmpty() && sources.getFirst().image().countLogBytes() <= freeBytes) {
        Source source = sources.removeFirst();
        ObjectImage image =
            objects.savedLogs.completeImage(source.object(), source.image()).readImage(view);
        frame.add(source.createPart(image));
        freeBytes -= image.countLogBytes();
      }
      client.send(new ReplicaMessage.Logs(requestId, frame, sources.isEmpty()));
    }

    private void finishFrame() {
      window.markSent();
      if (sources.isEmpty()) {
        releaseImages();
      } else {
        requestNextFrame();
      }
    }

    private void releaseImages() {
      view.close();
      budget.adjustCopiedLogBytes(-copiedBytes);
    }
  }
}

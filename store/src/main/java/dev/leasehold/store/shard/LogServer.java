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
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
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

  // A follower learns of a commit only with the next entry, so a request can arrive too early.
  private static final long POLL_INTERVAL_NANOS = 2_000_000;
  private static final int MAX_POLL_COUNT = 20;

  private final EventLoop loop;
  private final Executor backgroundExecutor;
  private final ObjectTable objects;
  private final OutputBudget budget;
  private boolean isClosed;

  LogServer(ShardContext context, ObjectTable objects) {
    loop = context.loop();
    backgroundExecutor = context.backgroundExecutor();
    budget = context.outputBudget();
    this.objects = objects;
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
      if (isClosed || pollCount++ == MAX_POLL_COUNT) {
        client.send(new ReplicaMessage.Refusal(request.requestId()));
        return;
      }
      List<StoredObject> selected = new ArrayList<>(keys.size());
      boolean isCurrent = true;
      for (ReplicaMessage.LogRequest log : request.logs()) {
        StoredObject object = objects.load(keys, selected.size());
        isCurrent &= log.isReachedBy(object.getEpoch(), object.getVersion());
        selected.add(object);
      }
      if (isCurrent) {
        startTransfer(selected);
      } else {
        loop.schedule(POLL_INTERVAL_NANOS, () -> runOrRefuse(() -> copyTails(keys)));
      }
      selected.forEach(objects::evictIfUnused);
    }

    private void startTransfer(List<StoredObject> selected) {
      List<StoredObject> whole = new ArrayList<>(selected.size());
      Map<String, ReplicaMessage.LogRequest> tailRequests = new LinkedHashMap<>();
      long byteCount = 0;
      for (int index = 0; index < selected.size(); index++) {
        StoredObject object = selected.get(index);
        ReplicaMessage.LogRequest log = request.logs().get(index);
        if (log.baseVersion() > 0 && object.getLogPosition().extendsVersion(log.baseVersion())) {
          tailRequests.put(object.id, log);
          byteCount += object.getLogLength() - log.baseLength();
        } else {
          whole.add(object);
          byteCount += object.getLogLength();
        }
      }
      if (budget.canCopyLogs(byteCount)) {
        List<ObjectLogs.PartialImage> images = new ArrayList<>(selected.size());
        tailRequests.forEach(
            (objectId, log) ->
                images.add(objects.readPartialImage(objects.load(objectId), log.baseLength())));
        images.addAll(objects.readPartialImages(whole));
        new Transfer(request.requestId(), client, images, tailRequests).requestNextFrame();
      } else {
        client.send(new ReplicaMessage.Refusal(request.requestId()));
      }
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
    private final ArrayDeque<ObjectLogs.PartialImage> images;
    private final StorageView view = objects.getView().retain();
    private final SendWindow window;
    private final long copiedBytes;

    /** By object ID, for the first images. */
    private final Map<String, ReplicaMessage.LogRequest> tailRequests;

    private boolean hasReadTails;

    // The part of the first image that was sent.
    private int sentSegmentCount;
    private long sentBytes;

    Transfer(
        long requestId,
        Link client,
        List<ObjectLogs.PartialImage> images,
        Map<String, ReplicaMessage.LogRequest> tailRequests) {
      this.tailRequests = tailRequests;
      this.requestId = requestId;
      this.client = client;
      this.images = new ArrayDeque<>(images);
      window = new SendWindow(budget, client, loop, this::requestNextFrame);
      copiedBytes = images.stream().mapToLong(ObjectLogs.PartialImage::countTailBytes).sum();
      budget.adjustCopiedLogBytes(copiedBytes);
    }

    void requestNextFrame() {
      long remainingBytes =
          images.stream().mapToLong(ObjectLogs.PartialImage::countLogBytes).sum() - sentBytes;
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
        if (!images.isEmpty() && images.getFirst().countLogBytes() > MAX_FRAME_BYTES) {
          sendSegments();
        } else {
          sendWholeImages();
        }
      } catch (RuntimeException error) {
        LOGGER.error("Cannot read the logs of {} objects", images.size(), error);
        client.send(new ReplicaMessage.Refusal(requestId));
        images.clear();
      }
      loop.execute(this::finishFrame);
    }

    private void readTails() {
      for (int count = hasReadTails || tailRequests.isEmpty() ? 0 : images.size();
          count > 0;
          count--) {
        ObjectLogs.PartialImage image = images.removeFirst();
        ReplicaMessage.LogRequest log = tailRequests.get(image.header().objectId());
        images.addLast(log == null ? image : image.readSuffix(view, log.baseLength()));
      }
      hasReadTails = true;
    }

    private ReplicaMessage.LogPart createPart(ObjectImage image) {
      ReplicaMessage.LogRequest log = tailRequests.get(image.header().objectId());
      return new ReplicaMessage.LogPart(image, log == null ? 0 : log.baseVersion());
    }

    private void sendSegments() {
      ObjectImage part =
          images.getFirst().readSegments(view, sentSegmentCount, sentBytes, MAX_FRAME_BYTES);
      part.log().forEach(segment -> client.send(new ReplicaMessage.LogPrefix(requestId, segment)));
      sentSegmentCount += part.log().size();
      sentBytes += part.countLogBytes();
      if (sentBytes == images.getFirst().countLogBytes()) {
        images.removeFirst();
        sentSegmentCount = 0;
        sentBytes = 0;
        client.send(
            new ReplicaMessage.Logs(
                requestId,
                List.of(createPart(new ObjectImage(part.header(), List.of()))),
                images.isEmpty()));
      }
    }

    private void sendWholeImages() {
      List<ReplicaMessage.LogPart> frame = new ArrayList<>();
      long freeBytes = MAX_FRAME_BYTES;
      while (!images.isEmpty() && images.getFirst().countLogBytes() <= freeBytes) {
        frame.add(createPart(images.removeFirst().readImage(view)));
        freeBytes -= frame.getLast().image().countLogBytes();
      }
      client.send(new ReplicaMessage.Logs(requestId, frame, images.isEmpty()));
    }

    private void finishFrame() {
      window.markSent();
      if (images.isEmpty()) {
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

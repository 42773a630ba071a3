package dev.leasehold.store.shard;

import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.List;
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
  private boolean isClosed;

  LogServer(EventLoop loop, Executor backgroundExecutor, ObjectTable objects) {
    this.loop = loop;
    this.backgroundExecutor = backgroundExecutor;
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
        isCurrent &= object.getEpoch() >= log.minEpoch() && object.getVersion() >= log.minVersion();
        selected.add(object);
      }
      if (isCurrent) {
        List<ObjectLogs.PartialImage> images = objects.readPartialImages(selected);
        StorageView view = objects.getView().retain();
        backgroundExecutor.execute(() -> runOrRefuse(() -> sendImages(images, view)));
      } else {
        loop.schedule(POLL_INTERVAL_NANOS, () -> runOrRefuse(() -> copyTails(keys)));
      }
      selected.forEach(objects::evictIfUnused);
    }

    /** Closes {@code view}. */
    private void sendImages(List<ObjectLogs.PartialImage> images, StorageView view) {
      List<ObjectImage> frame = new ArrayList<>();
      long frameBytes = 0;
      try (view) {
        for (ObjectLogs.PartialImage partial : images) {
          ObjectImage image = partial.readImage(view);
          long imageBytes = image.countLogBytes();
          if (frameBytes + imageBytes > MAX_FRAME_BYTES && !frame.isEmpty()) {
            client.send(new ReplicaMessage.Logs(request.requestId(), frame, /* isLast= */ false));
            frame.clear();
            frameBytes = 0;
          }
          frameBytes += imageBytes;
          if (imageBytes > MAX_FRAME_BYTES) {
            for (byte[] segment : image.log()) {
              client.send(new ReplicaMessage.LogPrefix(request.requestId(), segment));
            }
            image = new ObjectImage(image.header(), List.of());
          }
          frame.add(image);
        }
      }
      client.send(new ReplicaMessage.Logs(request.requestId(), frame, /* isLast= */ true));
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
}

package dev.leasehold.peers.pekko;

import static dev.leasehold.peers.pekko.CounterNode.SNAPSHOT_INTERVAL;

import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.RecoveryCompleted;
import org.apache.pekko.persistence.SaveSnapshotSuccess;
import org.apache.pekko.persistence.SnapshotOffer;

/**
 * Uses persistAsync, so that a busy entity writes its events in batches. Replies follow the commit.
 */
public final class PersistentEntity extends AbstractPersistentActor {
  long eventsSinceSnapshot;
  final Counter state =
      new Counter() {
        @Override
        void saveEvent(Message event, Runnable callback) {
          if (++eventsSinceSnapshot < SNAPSHOT_INTERVAL) {
            persistAsync(event, saved -> callback.run());
            return;
          }
          eventsSinceSnapshot = 0;
          Message snapshot = encodeSnapshot();
          persistAsync(
              event,
              saved -> {
                callback.run();
                saveSnapshot(snapshot);
              });
        }

        @Override
        void runAfterWrites(Runnable callback) {
          deferAsync(callback, Runnable::run);
        }
      };
  final String persistenceId = "counter|" + self().path().name();

  @Override
  public String persistenceId() {
    return persistenceId;
  }

  @Override
  public Receive createReceiveRecover() {
    return receiveBuilder()
        .match(
            Message.class,
            event -> {
              eventsSinceSnapshot++;
              state.applyEvent(event);
            })
        .match(SnapshotOffer.class, offer -> state.restoreSnapshot((Message) offer.snapshot()))
        .match(RecoveryCompleted.class, completed -> state.scheduleTick(context()))
        .build();
  }

  @Override
  public Receive createReceive() {
    return receiveBuilder()
        .match(Message.class, message -> state.handleMessage(message, context()))
        .match(SaveSnapshotSuccess.class, success -> {})
        .build();
  }
}

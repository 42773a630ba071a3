package dev.leasehold.peers.pekko;

import org.apache.pekko.actor.UntypedAbstractActor;

/** Saves nothing. */
public final class MemoryEntity extends UntypedAbstractActor {
  final Counter state =
      new Counter() {
        @Override
        void saveEvent(Message event, Runnable callback) {
          callback.run();
        }

        @Override
        void runAfterWrites(Runnable callback) {
          callback.run();
        }
      };

  @Override
  public void onReceive(Object message) {
    state.handleMessage((Message) message, context());
  }
}

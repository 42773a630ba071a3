package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.ObjectHeader;
import org.junit.jupiter.api.Test;

class MessageOrderTest {
  private final Activation sender = createActivation("box/1");
  private final Activation target = createActivation("box/2");

  @Test
  void requiresTheEarlierOfTheLastSentAndReceivedBatches() {
    sender.sentBatchNumber = 5;
    target.receivedBatchNumber = 9;

    assertThat(MessageOrder.getRequiredBatchNumber(sender, target)).isEqualTo(5);
  }

  /** Batch 7 has a message that was logged before the grant of its target. */
  @Test
  void stillRequiresTheBatchOfTheGrantAfterABacklogHasDrained() {
    sender.sentBatchNumber = 7;
    target.deliveredBatchNumber = 7;

    MessageOrder.applyNotice(target, new Delivery.BacklogNotice("box/2", 1, true));
    assertThat(MessageOrder.getRequiredBatchNumber(sender, target)).isEqualTo(Long.MAX_VALUE);

    MessageOrder.applyNotice(target, new Delivery.BacklogNotice("box/2", 1, false));
    assertThat(MessageOrder.getRequiredBatchNumber(sender, target)).isEqualTo(7);
  }

  private static Activation createActivation(String objectId) {
    var header = new ObjectHeader(objectId, 1, 0, 0, 0, 0, 0, 0, 0, null);
    return new Activation(null, header, new Mailbox(new InputQueues()), 0);
  }
}

package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.shard.state.Outbox;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which outboxes stop their senders. Messages to a shard that is down wait in storage, and
 * stop nobody until the outboxes use half of the disk budget. A shard that acknowledges messages
 * stops its senders if its stored backlog does not shrink.
 */
final class OutboxBacklogs {
  /** While a backlog drains, it may rise this far above its minimum. */
  private static final double TOLERATED_GROWTH = 1.25;

  /** The backlog of an outage must fall by at least this factor with each update. */
  private static final double REQUIRED_DECAY = 0.99;

  private static final class Backlog {
    long trimmedCount;
    double allowedBytes = Double.POSITIVE_INFINITY;
    boolean wasAboveAllowance;
    boolean isCongested;
  }

  private final List<Outbox> outboxes;
  private final Map<Outbox, Backlog> backlogs = new HashMap<>();

  OutboxBacklogs(List<Outbox> outboxes) {
    this.outboxes = outboxes;
    for (Outbox outbox : outboxes) {
      Backlog backlog = new Backlog();
      backlog.trimmedCount = outbox.getTrimmedCount();
      backlogs.put(outbox, backlog);
    }
  }

  boolean isCongested(Outbox outbox) {
    return requireNonNull(backlogs.get(outbox)).isCongested;
  }

  /** Call it at an interval that is much longer than an acknowledgement takes. */
  void updateBacklogs(long maxStoredBytes) {
    boolean exceedsBudget =
        outboxes.stream().mapToLong(Outbox::getStoredBytes).sum() > maxStoredBytes / 2;
    for (Outbox outbox : outboxes) {
      Backlog backlog = requireNonNull(backlogs.get(outbox));
      long storedBytes = outbox.getStoredBytes();
      boolean isTargetDown =
          outbox.getMessageCount() > 0 && outbox.getTrimmedCount() == backlog.trimmedCount;
      backlog.trimmedCount = outbox.getTrimmedCount();
      backlog.allowedBytes =
          isTargetDown
              ? Double.POSITIVE_INFINITY
              : Math.min(REQUIRED_DECAY * backlog.allowedBytes, TOLERATED_GROWTH * storedBytes);
      boolean isAboveAllowance = storedBytes > backlog.allowedBytes;
      // The interval in which an outage begins has both acknowledgements and growth.
      backlog.isCongested =
          (isAboveAllowance && backlog.wasAboveAllowance) || (exceedsBudget && storedBytes > 0);
      backlog.wasAboveAllowance = isAboveAllowance;
    }
  }
}

package dev.leasehold.benchmark.store;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.Violations;
import java.util.concurrent.atomic.LongAdder;

/** The totals of all synthetic workers. No counter decreases. Thread-safe. */
final class FleetStatistics {
  final LongAdder attachedRegistrationCount = new LongAdder();

  /** Registrations with at least one object. */
  final LongAdder owningRegistrationCount = new LongAdder();

  final LongAdder grantedObjectCount = new LongAdder();
  final LongAdder startedCallCount = new LongAdder();
  final LongAdder finishedCallCount = new LongAdder();
  final LongAdder writtenRecordCount = new LongAdder();
  final LongAdder committedRecordCount = new LongAdder();
  final LongAdder committedBatchCount = new LongAdder();
  final LongAdder committedBytes = new LongAdder();
  final Violations violations = new Violations();

  /** Replaced at the start of each measurement. */
  volatile LatencySummary.Recorder commitLatencies = new LatencySummary.Recorder();

  long countOpenCalls() {
    return startedCallCount.sum() - finishedCallCount.sum();
  }
}

package dev.leasehold.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.HistoryEvent.Fault;
import dev.leasehold.testkit.history.HistoryEvent.Invocation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseCheckerTest {
  @ParameterizedTest
  @CsvSource({
    "append, worker-1, no_response, 200000, ok, 0",
    "append, worker-2, no_response, 200000, ok, 1",
    "append, worker-1, unavailable, 200000, ok, 1",
    "append, worker-1, no_response, 2200000, ok, 1",
    "append, worker-1, no_response, 2200000, no_response, 1",
    "read, worker-1, no_response, 200000, ok, 1",
  })
  void exemptsOnlyReplyToCommandPendingAtIsolatedWorker(
      String method,
      String firstGateway,
      String firstCode,
      long resendMicros,
      String resendCode,
      int expectedViolationCount) {
    var operation = new Operation("token", "call", "counter/a", method, NullNode.instance);
    long endMicros = resendMicros + 6_000_000;
    List<HistoryEvent> events =
        List.of(
            HistoryEvent.Header.of(1, 0, false, false),
            new Invocation(1, 1000, firstGateway, operation),
            Completion.ofError(1, 2000, firstCode, ""),
            new Fault(Fault.ISOLATE_WORKER, "worker-1", 100_000, 10_000_000),
            new Invocation(2, resendMicros, "worker-1", operation),
            resendCode.equals("ok")
                ? Completion.ofResult(2, endMicros, NullNode.instance, 1)
                : Completion.ofError(2, endMicros, resendCode, ""));
    List<String> violations = new ArrayList<>();
    LeaseChecker.check(new History(events), violations::add);
    assertThat(violations).hasSize(expectedViolationCount);
  }
}

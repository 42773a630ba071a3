package dev.leasehold.script.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LogEntryCodecTest {
  private static final byte[] BYTES = new byte[100_000];
  private static final String TEXT = "\u20AC".repeat(256);

  /** A negative number has the longest encoding. */
  static Stream<LogEntry> listLargestEntries() {
    return Stream.of(
        new LogEntry.Change(BYTES),
        new LogEntry.Finish(-1),
        new LogEntry.Suspension(
            -1, -1, new Invocation(HandlerKind.METHOD, TEXT, BYTES, TEXT, TEXT), BYTES, false),
        createStep(new StepInput.Resolve(-1, BYTES), new Observation.Numeric(-1)),
        createStep(StepInput.START, new Observation.Ids(List.of(TEXT))),
        createStep(
            new StepInput.Reject(0, Failure.createScriptError(TEXT)), new Observation.Numeric(-1)));
  }

  private static LogEntry createStep(StepInput input, Observation observation) {
    return new LogEntry.HandlerStep(
        -1, input, Collections.nCopies(200, observation), -1, true, BYTES);
  }

  @ParameterizedTest
  @MethodSource("listLargestEntries")
  void estimateIsACloseUpperBound(LogEntry entry) {
    ByteWriter output = new ByteWriter();
    LogEntryCodec.writeEntry(output, entry);

    assertThat(LogEntryCodec.estimateMaxBytes(entry)).isBetween(output.size(), output.size() + 64);
  }
}

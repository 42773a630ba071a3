package dev.leasehold.transport.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetransmissionMeterTest {
  @TempDir Path root;
  private long sentCount = 5_000_000;
  private long retransmittedCount = 1_000_000;

  private void addSamples(RetransmissionMeter meter, int count, int sent, int retransmitted)
      throws IOException {
    Path file = Files.createDirectories(root.resolve("proc/net")).resolve("snmp");
    for (int index = 0; index < count; index++) {
      sentCount += sent;
      retransmittedCount += retransmitted;
      Files.writeString(
          file,
          """
          Ip: Forwarding OutRequests
          Ip: 1 7
          Tcp: MaxConn InSegs OutSegs RetransSegs InErrs
          Tcp: -1 9 %d %d 0
          """
              .formatted(sentCount, retransmittedCount));
      meter.takeSample();
    }
  }

  @Test
  void followsTheRecentShareOfABusyMachine() throws IOException {
    var meter = new RetransmissionMeter(root);
    addSamples(meter, 50, 2_000, 0);
    assertThat(meter.getPermille()).isZero();
    addSamples(meter, 10, 1_900, 100);
    assertThat(meter.getPermille()).isBetween(30, 35);
    addSamples(meter, 40, 2_000, 0);
    assertThat(meter.getPermille()).isZero();
  }

  @Test
  void ignoresTheFewSegmentsOfAnIdleMachine() throws IOException {
    var meter = new RetransmissionMeter(root);
    addSamples(meter, 50, 5, 1);
    assertThat(meter.getPermille()).isLessThan(10);
  }

  @Test
  void reportsZeroWithoutTheCounters() {
    var meter = new RetransmissionMeter(root);
    meter.takeSample();
    assertThat(meter.getPermille()).isZero();
  }
}

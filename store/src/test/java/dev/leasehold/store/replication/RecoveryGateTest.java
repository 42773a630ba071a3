package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.peer.ReplicaId;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryGateTest {
  private static final ReplicaId LOCAL_ID = new ReplicaId("a", 0);

  private static void addReport(RecoveryGate gate, String name, RecoveryReport report) {
    gate.addResponse(new RecoveryResponse(new ReplicaId(name, 0), true, report));
  }

  private static List<ReplicaId> parseIds(String letters) {
    return splitNames(letters).stream().map(ReplicaId::parse).toList();
  }

  private static RecoveryReport createReport(
      long term, long index, String voters, String oldVoters) {
    return new RecoveryReport(
        term, new LogPosition(1, index), parseIds(voters), parseIds(oldVoters));
  }

  private static List<String> splitNames(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "abc", "abcd", "abcde"})
  void opensExactlyWhenReportersIntersectEveryMajority(String voters) {
    int subsetCount = 1 << voters.length();
    for (int reporters = 0; reporters < subsetCount; reporters += 2) {
      RecoveryGate gate = new RecoveryGate(LOCAL_ID, createReport(1, 1, voters, ""), Set.of());
      BitSet.valueOf(new long[] {reporters}).stream()
          .forEach(
              bit ->
                  addReport(gate, voters.substring(bit, bit + 1), createReport(1, 1, voters, "")));
      boolean expected = true;
      for (int majority = 1; majority < subsetCount; majority += 2) {
        expected &=
            2 * Integer.bitCount(majority) <= voters.length() || (majority & reporters) != 0;
      }
      assertThat(gate.isOpen(splitNames(voters.substring(1)))).isEqualTo(expected);
    }
  }

  @Test
  void staysClosedWhenAllDisksAreEmpty() {
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, RecoveryReport.EMPTY, Set.of());
    addReport(gate, "b", RecoveryReport.EMPTY);
    addReport(gate, "c", RecoveryReport.EMPTY);
    assertThat(gate.isOpen(splitNames("bc"))).isFalse();
  }

  @Test
  void waitsForOnlyIntactMemberOfMajorityWithTwoEmptyReplicas() {
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, RecoveryReport.EMPTY, Set.of());
    addReport(gate, "b", RecoveryReport.EMPTY);
    addReport(gate, "d", createReport(1, 5, "abcde", ""));
    addReport(gate, "e", createReport(1, 5, "abcde", ""));
    assertThat(gate.isOpen(splitNames("bcde"))).isFalse();

    addReport(gate, "c", RecoveryReport.EMPTY);
    assertThat(gate.isOpen(splitNames("bcde"))).isFalse();
    assertThat(gate.describeWait(splitNames("bcde"))).contains("[a, b, c]", "--accept-data-loss");

    addReport(gate, "c", createReport(1, 9, "abcde", ""));
    assertThat(gate.isOpen(splitNames("bcde"))).isTrue();
  }

  @Test
  void countsOtherDirectoryAsEmptyAlthoughItHasCopiedTheLog() {
    RecoveryReport report = createReport(1, 5, "abc", "");
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, report, Set.of());
    gate.addResponse(new RecoveryResponse(new ReplicaId("b", 7), true, report));
    gate.addResponse(new RecoveryResponse(new ReplicaId("c", 7), true, report));
    assertThat(gate.describeWait(splitNames("bc"))).contains("[b, c]", "--accept-data-loss");

    addReport(gate, "c", report);
    assertThat(gate.isOpen(splitNames("bc"))).isTrue();
    assertThat(gate.listForcedVoters()).as("a and c are a quorum").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcde"})
  void waitsUntilAQuorumHasSavedTheProcessNumber(String voters) {
    RecoveryReport report = createReport(1, 5, voters, "");
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, report, Set.of());
    List<ReplicaId> peers = parseIds(voters.substring(1));
    peers.forEach(peer -> gate.addResponse(new RecoveryResponse(peer, false, report)));
    for (ReplicaId peer : peers.subList(0, voters.length() / 2)) {
      assertThat(gate.describeWait(splitNames(voters.substring(1)))).contains("can write");
      gate.addResponse(new RecoveryResponse(peer, true, report));
    }
    assertThat(gate.isOpen(splitNames(voters.substring(1)))).isTrue();
  }

  @Test
  void advisesNothingOnceOpen() {
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, createReport(1, 5, "abc", ""), Set.of());
    addReport(gate, "b", createReport(1, 5, "abc", ""));
    addReport(gate, "c", createReport(1, 5, "abc", ""));
    assertThat(gate.describeWait(splitNames("bc"))).isNull();
  }

  @Test
  void namesMissingVoterThatIsNoLongerMember() {
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, createReport(1, 5, "abc", ""), Set.of());
    addReport(gate, "b", createReport(1, 5, "abc", ""));
    addReport(gate, "d", RecoveryReport.EMPTY);
    assertThat(gate.describeWait(splitNames("bd"))).contains("[c]", "empty data directory");
  }

  @Test
  void followsConfigurationOfMostCompleteLog() {
    RecoveryGate gate = new RecoveryGate(LOCAL_ID, createReport(1, 1, "a", ""), Set.of());
    assertThat(gate.isOpen(splitNames("bcd"))).isFalse();
    addReport(gate, "b", createReport(2, 9, "abcd", "abd"));
    addReport(gate, "c", createReport(7, 5, "abc", ""));
    assertThat(gate.isOpen(splitNames("bcd"))).isFalse();
    addReport(gate, "d", createReport(2, 8, "abd", ""));
    assertThat(gate.isOpen(splitNames("bcd"))).isTrue();
    assertThat(gate.mergeReports()).isEqualTo(createReport(7, 9, "abcd", "abd"));
  }
}

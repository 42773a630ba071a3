package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryGateTest {
  private static RecoveryReport createReport(
      long term, long index, String voters, String oldVoters) {
    return new RecoveryReport(
        term, new LogPosition(1, index), splitNames(voters), splitNames(oldVoters));
  }

  private static List<String> splitNames(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "abc", "abcd", "abcde"})
  void opensExactlyWhenReportersIntersectEveryMajority(String voters) {
    int subsetCount = 1 << voters.length();
    for (int reporters = 0; reporters < subsetCount; reporters += 2) {
      RecoveryGate gate = new RecoveryGate("a", createReport(1, 1, voters, ""), Set.of());
      BitSet.valueOf(new long[] {reporters}).stream()
          .forEach(
              bit ->
                  gate.addReport(voters.substring(bit, bit + 1), createReport(1, 1, voters, "")));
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
    RecoveryGate gate = new RecoveryGate("a", RecoveryReport.EMPTY, Set.of());
    gate.addReport("b", RecoveryReport.EMPTY);
    gate.addReport("c", RecoveryReport.EMPTY);
    assertThat(gate.isOpen(splitNames("bc"))).isFalse();
  }

  @Test
  void waitsForOnlyIntactMemberOfMajorityWithTwoEmptyReplicas() {
    RecoveryGate gate = new RecoveryGate("a", RecoveryReport.EMPTY, Set.of());
    gate.addReport("b", RecoveryReport.EMPTY);
    gate.addReport("d", createReport(1, 5, "abcde", ""));
    gate.addReport("e", createReport(1, 5, "abcde", ""));
    assertThat(gate.isOpen(splitNames("bcde"))).isFalse();

    gate.addReport("c", RecoveryReport.EMPTY);
    assertThat(gate.isOpen(splitNames("bcde"))).isFalse();
    assertThat(gate.describeWait(splitNames("bcde"))).contains("[a, b, c]", "--accept-data-loss");

    gate.addReport("c", createReport(1, 9, "abcde", ""));
    assertThat(gate.isOpen(splitNames("bcde"))).isTrue();
  }

  @Test
  void advisesNothingOnceOpen() {
    RecoveryGate gate = new RecoveryGate("a", createReport(1, 5, "abc", ""), Set.of());
    gate.addReport("b", createReport(1, 5, "abc", ""));
    gate.addReport("c", createReport(1, 5, "abc", ""));
    assertThat(gate.describeWait(splitNames("bc"))).isNull();
  }

  @Test
  void namesMissingVoterThatIsNoLongerMember() {
    RecoveryGate gate = new RecoveryGate("a", createReport(1, 5, "abc", ""), Set.of());
    gate.addReport("b", createReport(1, 5, "abc", ""));
    gate.addReport("d", RecoveryReport.EMPTY);
    assertThat(gate.describeWait(splitNames("bd"))).contains("[c]", "empty data directory");
  }

  @Test
  void followsConfigurationOfMostCompleteLog() {
    RecoveryGate gate = new RecoveryGate("a", createReport(1, 1, "a", ""), Set.of());
    assertThat(gate.isOpen(splitNames("bcd"))).isFalse();
    gate.addReport("b", createReport(2, 9, "abcd", "abd"));
    gate.addReport("c", createReport(7, 5, "abc", ""));
    assertThat(gate.isOpen(splitNames("bcd"))).isFalse();
    gate.addReport("d", createReport(2, 8, "abd", ""));
    assertThat(gate.isOpen(splitNames("bcd"))).isTrue();
    assertThat(gate.mergeReports()).isEqualTo(createReport(7, 9, "abcd", "abd"));
  }
}

package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.ReplicaId;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A letter is a replica, and its capital a later directory of that node. The leader is a. */
class ConfigurationPlannerTest {
  private static List<ReplicaId> parseIds(String letters) {
    return letters
        .chars()
        .filter(Character::isLetter)
        .mapToObj(
            letter ->
                new ReplicaId(
                    Character.toString(letter).toLowerCase(Locale.ROOT),
                    Character.isUpperCase(letter) ? 2 : 1))
        .toList();
  }

  private static List<String> parseNames(String letters) {
    return parseIds(letters).stream().map(ReplicaId::nodeName).toList();
  }

  private static GroupConfiguration parseConfiguration(String text) {
    String[] parts = text.split("/", -1);
    return new GroupConfiguration(parseIds(parts[0]), parseIds(parts[1]));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # case,                                  voters/learners, targets, running, current, lost, expected
          new replica is a learner,                abc/,     abd,   abcd,  abc,   -,  abc/d
          paused learner stays,                    abc/d,    abd,   abc,   abc,   -,  abc/d
          current learner replaces a voter,        abc/d,    abd,   abcd,  abcd,  -,  abd/
          stopped voter is replaced,               abc/d,    abd,   abd,   abd,   -,  abd/
          running voter stays during an outage,    abc/d,    acd,   abd,   abd,   -,  abc/d
          and also during a long one,              abc/d,    acd,   abd,   abd,   c,  abc/d
          stopped voter leaves before running one, abc/de,   ade,   abde,  abde,  -,  abd/e
          leader leaves last,                      abc/de,   cde,   abcde, abcde, -,  acd/e
          leader leaves,                           abc/d,    bcd,   abcd,  abcd,  -,  bcd/
          new directory is a learner,              abc/,     abc,   abC,   ab,    -,  abc/C
          new directory replaces the old one,      abc/C,    abc,   abC,   abC,   -,  abC/
          old directory returns in time,           abc/C,    abc,   abc,   abc,   -,  abc/
          group grows,                             abc/de,   abcde, abcde, abcde, -,  abcde/
          group does not grow during an outage,    abc/de,   abcde, abde,  abde,  -,  abc/de
          learner replaces a lost voter,           abc/de,   abcde, abde,  abde,  c,  abd/ce
          surplus voter leaves,                    abcd/,    abd,   abcd,  abcd,  -,  abd/
          surplus voter waits for the targets,     abcd/,    abd,   abcd,  abc,   -,  abcd/
          two lost voters become learners,         abcde/,   abcde, abc,   abc,   de, abc/de
          two restarting voters stay,              abcde/,   abcde, abc,   abc,   -,  abcde/
          one lost voter of five stays,            abcde/,   abcde, abcd,  abcd,  e,  abcde/
          one lost voter of three stays,           abc/,     abc,   ab,    ab,    c,  abc/
          removed learner leaves,                  abc/d,    abc,   abcd,  abc,   -,  abc/
          """)
  void plansNextConfiguration(
      String description,
      String configuration,
      String targets,
      String running,
      String current,
      String lost,
      String expected) {
    ConfigurationPlanner planner =
        new ConfigurationPlanner(
            parseIds("a").getFirst(),
            parseNames(targets),
            parseIds(running).stream().collect(Collectors.toMap(ReplicaId::nodeName, id -> id)),
            Set.copyOf(parseIds(current)),
            Set.copyOf(parseNames(lost)));
    assertThat(planner.planConfiguration(parseConfiguration(configuration)))
        .isEqualTo(parseConfiguration(expected));
  }
}

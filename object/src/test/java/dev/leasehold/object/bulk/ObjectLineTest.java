package dev.leasehold.object.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.object.log.SkippedVersions;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ObjectLineTest {
  @Test
  void writesWhatItParsed() throws IOException {
    String line =
        """
        {"id":"orc/é","state":{"name":"😀\\n","path":[1,{"$bytes":"AQ=="}]},"stateVersion":2,\
        "holder":"room/1","moveCount":3,"balances":{"gold":9007199254740991},"ticking":false,\
        "tickNumber":7,"timers":[{"name":"a","dueTimeMs":5,"method":"m","args":"text"},\
        {"name":"b","dueTimeMs":6,"method":"m","args":-1.5}]}
        """;

    assertThat(ObjectLineWriter.formatLine(parseLine(line))).asString(UTF_8).isEqualTo(line);
  }

  @Test
  void refusesHigherStateVersionOnlyIfReverseMigrationsWouldRun() {
    var manifest =
        new ReleaseManifest(
            List.of(
                new TypeManifest("orc", List.of(), List.of(), 1, 0, true, Map.of(), List.of())));
    var batch =
        new ImportBatch(
            IntStream.of(1, 2)
                .mapToObj("{\"id\":\"orc/1\",\"state\":{},\"stateVersion\":%d}"::formatted)
                .map(
                    json ->
                        new ImportBatch.Line(
                            json.getBytes(UTF_8), List.of(), false, ObjectHistory.NONE))
                .toList());

    CheckedBatch checked =
        CheckedBatch.checkLines(
            batch, new ImportRelease(manifest, null, manifest, Map.of("orc", 1)));

    assertThat(checked.lines()).hasSize(1);
    assertThat(checked.error()).contains("stateVersion (2)", "reverse migrations");
    assertThat(CheckedBatch.checkLines(batch, new ImportRelease(manifest)).error()).isNull();

    // A removed type keeps its reversal, which would run once the type is deployed again.
    var empty = new ReleaseManifest(List.of());
    checked =
        CheckedBatch.checkLines(batch, new ImportRelease(empty, null, empty, Map.of("orc", 1)));
    assertThat(checked.lines()).hasSize(1);
    assertThat(checked.error()).contains("reverse migrations");
  }

  @Test
  void acceptsAnyFieldOrderSpacingAndIntegerSpelling() {
    ObjectLine line =
        parseLine(
            " { \"state\" : {} , \"holder\": null, \"balances\": {\"gold\": 1e3, \"gems\": 2.0}, \"id\": \"orc/1\" }\r");

    assertThat(line.state()).asString(UTF_8).isEqualTo("{}");
    assertThat(line.balances()).isEqualTo(Map.of("gold", 1000L, "gems", 2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      []                                                    | the line must be a JSON object
      {"state":{}}                                          | field 'id' is missing
      {"id":"a/1"}                                          | field 'state' is missing
      {"id":"a","state":{}}                                 | id must be type/key
      {"id":"a/1","state":{                                 | the line ends inside a value
      {"id":"a/1","state":{"x":NaN}}                        | invalid JSON at byte
      {"id":"a/1","state":{}} {}                            | more than one JSON value
      {"id":"a/1","state":{},"state":{}}                    | field 'state' appears twice
      {"id":"a/1","state":{},"balance":{}}                  | unknown field 'balance'
      {"id":"a/1","state":{},"balances":{"gold":-1}}        | balances.gold must be an integer
      {"id":"a/1","state":{},"balances":{"gold":1.5}}       | found 1.5
      {"id":"a/1","state":{},"balances":{"gold":1e9999999}} | found 1e9999999
      {"id":"a/1","state":{},"ticking":"false"}             | ticking must be true or false
      {"id":"a/1","state":{},"timers":[{"name":"a"}]}       | 'timers[].dueTimeMs' is missing
      """)
  void namesTheCauseOfABadLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseLine(line))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ObjectLine parseLine(String line) {
    return ObjectLineParser.parseLine(line.getBytes(UTF_8));
  }

  @Test
  void keepsUnpairedSurrogateInAKey() {
    String state = "{\"é😀\\uD83D\":1}";
    assertThat(parseLine("{\"id\":\"orc/é\",\"state\":" + state + "}").state())
        .asString(UTF_8)
        .isEqualTo(state);
  }

  @Test
  void acceptsStateOf33MebiNonAsciiCharacters() {
    String text = '"' + "田".repeat(1 << 20) + '"';
    byte[] state = ("{\"texts\":" + Collections.nCopies(33, text) + "}").getBytes(UTF_8);
    ObjectLine line =
        new ObjectLine("orc/1", state, 1, null, 0, Map.of(), null, 0, List.of(), false);
    assertThatCode(
            () ->
                line.buildObject(
                    new ReleaseManifest(List.of()), List.of(), false, ObjectHistory.NONE))
        .doesNotThrowAnyException();
  }

  @Test
  void partsHaveTheWholeObject() throws IOException {
    String text =
        """
        {"id":"orc/1","state":{"text":"%s"},"stateVersion":2,"holder":"room/1","moveCount":3,"balances":{"gold":9},\
        "ticking":false,"timers":[{"name":"a","dueTimeMs":5,"method":"m","args":1}]}
        """
            .formatted("田".repeat(1 << 20));
    var items =
        IntStream.range(0, 20_000)
            .mapToObj(index -> new ImportBatch.HeldItem("item/" + index, 1))
            .toList();
    var history =
        new ObjectHistory(9, List.of(), 5, false, List.of(new SkippedVersions(6, 7)), false);

    var parts =
        new ImportBatch.Line(text.getBytes(UTF_8), items, false, history)
            .buildParts(new ImportRelease(new ReleaseManifest(List.of())), 1 << 16);

    assertThat(parts).allMatch(part -> part.data().length < 2 << 20);
    ObjectLog log =
        ObjectLog.load("orc/1", parts.stream().map(ShardRequest.ImportedObject::data).toList());
    var ledger = log.getExchanges().getLedger();
    var header = new ObjectHeader("orc/1", 0, 0, 0, 0, parts.getLast().flags(), 0, 0, 0, null);
    assertThat(ObjectLineWriter.formatLine(ObjectLine.describeObject(header, log, ledger, false)))
        .isEqualTo(text.getBytes(UTF_8));
    assertThat(ledger.listItems(null, 0, Integer.MAX_VALUE))
        .isEqualTo(items.stream().map(ImportBatch.HeldItem::id).toList());
    assertThat(ObjectHistory.of(log, List.of(), header.flags())).isEqualTo(history);
  }

  @Test
  void feedWithoutEntriesStaysUnusedUnlessItsExportWasEdited() {
    ObjectLine line = parseLine("{\"id\":\"feed/a\",\"state\":{},\"stateVersion\":1}");
    var manifest = new ReleaseManifest(List.of());
    int flags = ObjectFlags.IMPORTED | ObjectFlags.EXISTS | ObjectFlags.UNUSED_FEED;
    byte[] data = line.buildObject(manifest, List.of(), false, ObjectHistory.NONE).data();
    var unedited = ObjectHistory.of(ObjectLog.load(line.id(), List.of(data)), List.of(), flags);

    assertThat(line.buildObject(manifest, List.of(), false, unedited).flags()).isEqualTo(flags);
    assertThat(line.buildObject(manifest, List.of(), false, unedited.addChange(0)).flags())
        .isEqualTo(ObjectFlags.IMPORTED | ObjectFlags.EXISTS);
  }

  @Test
  void keepsNegativeZero() {
    var script = ObjectLog.createEmpty("orc/1").getScript();
    script.setStateJson(parseLine("{\"id\":\"orc/1\",\"state\":{\"a\":[-0,-0.0,0]}}").state(), 1);
    assertThat(script.getStateJson()).asString(UTF_8).isEqualTo("{\"a\":[-0.0,-0.0,0]}");
  }

  @Test
  void keepsTickingFlagWhileTheTypeHasNoTick() {
    assertThat(isImportedAsTicking(",\"ticking\":true", 0, ObjectHistory.NONE)).isTrue();
  }

  @Test
  void ticksByDefaultUnlessTheExportedObjectWasDormant() {
    assertThat(isImportedAsTicking("", 1000, ObjectHistory.NONE)).isTrue();
    assertThat(isImportedAsTicking("", 1000, new ObjectHistory(1, List.of(), 0, true))).isFalse();
  }

  @Test
  void ticksIfTheStopIsRemovedFromAnExportedLine() {
    ObjectLog log = ObjectLog.createEmpty("orc/1");
    log.getSchedule().setStopped(true);
    assertThat(
            isImportedAsTicking(
                "", 1000, ObjectHistory.of(log, List.of(), ObjectFlags.EXISTS).addChange(0)))
        .isTrue();
  }

  private static boolean isImportedAsTicking(
      String members, int tickIntervalMillis, ObjectHistory history) {
    var type =
        new TypeManifest(
            "orc", List.of(), List.of(), 1, tickIntervalMillis, true, Map.of(), List.of());
    ObjectLine line = parseLine("{\"id\":\"orc/1\",\"state\":{}" + members + "}");
    int flags =
        line.buildObject(new ReleaseManifest(List.of(type)), List.of(), false, history).flags();
    return (flags & ObjectFlags.TICKING) != 0;
  }
}

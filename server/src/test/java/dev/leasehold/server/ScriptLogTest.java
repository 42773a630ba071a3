package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.ScriptLogEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScriptLogTest {
  private final List<ScriptLogEntry> forwarded = new ArrayList<>();
  private final ScriptLog log = new ScriptLog(forwarded::add);

  @Test
  void boundsConsoleOutputWithoutHidingErrors() {
    log.accept(createEntry(ScriptLogEntry.SCRIPT_ERROR, "orc/1"));
    for (int index = 0; index < 5000; index++) {
      log.accept(createEntry("info", "orc/2"));
    }
    log.accept(createEntry(ScriptLogEntry.SCRIPT_ERROR, "orc/3"));

    assertThat(forwarded).hasSize(ScriptLog.MAX_FORWARDED_PER_SECOND + 2);
    assertThat(readObjectIds(null, false)).hasSize(ScriptLog.RETAINED_ENTRY_COUNT + 2);
    assertThat(readObjectIds(null, true)).containsExactly("orc/1", "orc/3");
  }

  @Test
  void selectsWholeTypeOrWholeId() {
    List.of("orc/1", "orc/10", "orchard/1").forEach(id -> log.accept(createEntry("info", id)));

    assertThat(readObjectIds("orc", false)).containsExactly("orc/1", "orc/10");
    assertThat(readObjectIds("orc/1", false)).containsExactly("orc/1");
  }

  private List<String> readObjectIds(String selector, boolean errorsOnly) {
    return log
        .readEntries(new NodeCommand.ReadLogs(selector, null, errorsOnly, 10_000))
        .entries()
        .stream()
        .map(numbered -> numbered.entry().objectId())
        .toList();
  }

  private static ScriptLogEntry createEntry(String level, String objectId) {
    return new ScriptLogEntry(1000, level, objectId, "tick", null, 1, "text");
  }
}

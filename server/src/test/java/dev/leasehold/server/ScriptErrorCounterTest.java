package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.ScriptErrorGroup;
import dev.leasehold.protocol.control.ScriptLogEntry;
import org.junit.jupiter.api.Test;

class ScriptErrorCounterTest {
  private final ScriptErrorCounter counter = new ScriptErrorCounter();

  @Test
  void keepsRareErrorBesideFrequentErrorWhoseMessageVaries() {
    counter.countError(createError(0, 7));
    for (int index = 1; index <= 5000; index++) {
      counter.countError(createError(index, 8));
    }

    assertThat(counter.listGroups())
        .containsExactly(
            new ScriptErrorGroup(createError(0, 7), 0, 1),
            new ScriptErrorGroup(createError(5000, 8), 1, 5000));
  }

  @Test
  void evictsLeastRecentGroup() {
    for (int index = 1; index <= 500; index++) {
      counter.countError(createError(index, index));
      counter.countError(createError(index, 0));
    }

    assertThat(counter.listGroups())
        .hasSize(ScriptErrorCounter.MAX_GROUP_COUNT)
        .endsWith(new ScriptErrorGroup(createError(500, 0), 1, 500));
  }

  private static ScriptLogEntry createError(int index, int lineNumber) {
    String message = "Error: no target " + index + "\n    at scripts/orc.js:" + lineNumber;
    return new ScriptLogEntry(
        index, ScriptLogEntry.SCRIPT_ERROR, "orc/" + index, "tick", null, 1, message);
  }
}

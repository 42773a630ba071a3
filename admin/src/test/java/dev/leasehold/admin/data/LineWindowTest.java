package dev.leasehold.admin.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.bulk.CheckedBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineWindowTest {
  @Test
  void sendsEachFullWindowInTheOrderOfItsIds() throws Exception {
    ImportIndex index = new ImportIndex();
    for (String key : List.of("g", "c", "e", "a", "f", "b", "d")) {
      var line = new CheckedBatch.Line("box/" + key, null, 0, null, false, null, null, 0, 0);
      index.addEntry(new ImportIndex.Entry(line, 0, "lines", index.size() + 1));
    }
    assertThat(index.listObjectIds()).isSorted().hasSize(7);
    List<String> batches = new ArrayList<>();
    LineWindow window =
        new LineWindow(
            2L * LineReader.BATCH_BYTES,
            1,
            lines ->
                batches.add(
                    lines.stream().map(line -> line.entry().line.id()).toList().toString()));
    for (ImportIndex.Entry entry : index.getEntries()) {
      window.addLines(List.of(new LineWindow.Line(entry, new byte[LineReader.BATCH_BYTES / 2])));
    }
    assertThat(batches).containsExactly("[box/a, box/c]", "[box/e, box/g]");

    window.sendLines();
    assertThat(batches.subList(2, batches.size())).containsExactly("[box/b, box/d]", "[box/f]");
  }
}

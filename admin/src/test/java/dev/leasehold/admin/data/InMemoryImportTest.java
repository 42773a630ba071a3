package dev.leasehold.admin.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.protocol.release.TypeManifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InMemoryImportTest {
  @Test
  void refusesTimerOfUnknownMethod() throws IOException {
    assertThat(importTimer("expire").listReferencedIds()).containsExactly("quest/1");
    assertThatThrownBy(() -> importTimer("expier")).hasMessageContainingAll("line 1", "'expier'");
  }

  private static InMemoryImport importTimer(String method) throws IOException {
    String line =
        "{'id':'quest/1','state':{},'timers':[{'name':'end','dueTimeMs':1,'method':'%s'}]}"
            .formatted(method)
            .replace('\'', '"');
    var type =
        new TypeManifest("quest", List.of("expire"), List.of(), 1, 0, true, Map.of(), List.of());
    return new InMemoryImport(
        "objects", List.of(line.getBytes(UTF_8)), new ReleaseManifest(List.of(type)));
  }
}

package dev.leasehold.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.ScriptInstance;
import java.util.List;

/** The JSON of import and {@code object edit}. Accepted state must survive saving and exporting. */
final class StateJsonTarget implements FuzzTarget {
  static final byte[] SAMPLE =
      """
      {"n": [0, -70000, 1.5, null, true, "é\\ud800"], "rows": [{"a": 1}, {"a": {}}],
       "map": {"$sortedMap": [["k", [1]], ["l", 2]]}, "bytes": {"$bytes": "AQID"}}
      """
          .getBytes(UTF_8);

  @Override
  public List<byte[]> createSeeds() {
    return List.of(SAMPLE);
  }

  @Override
  public boolean decodeInput(byte[] input) {
    ScriptInstance instance = ScriptInstance.createEmpty("orc/1");
    try {
      instance.setStateJson(input, 1);
    } catch (IllegalArgumentException _) {
      return false;
    }
    byte[] expected = instance.getStateJson();
    ByteWriter delta = new ByteWriter();
    instance.writeDelta(delta);
    assertThat(ScriptInstance.load("orc/1", List.of(delta.toByteArray())).getStateJson())
        .isEqualTo(expected);
    instance.setStateJson(expected, 1);
    assertThat(instance.getStateJson()).isEqualTo(expected);
    return true;
  }
}

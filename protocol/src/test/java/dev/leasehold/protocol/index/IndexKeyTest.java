package dev.leasehold.protocol.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.IndexManifest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexKeyTest {
  private static final List<List<Object>> ASCENDING_KEYS =
      List.of(
          Arrays.asList((Object) null),
          List.of(false),
          List.of(true),
          List.of(-Double.MAX_VALUE),
          List.of(-1.5),
          List.of(-Double.MIN_VALUE),
          List.of(0.0),
          Arrays.asList(0.0, null),
          List.of(0.0, "a"),
          List.of(Double.MIN_VALUE),
          List.of(2.0),
          List.of(10.0),
          List.of(""),
          List.of("", 1.0),
          List.of("\0"),
          List.of("a"),
          List.of("a", ""),
          List.of("a\0"),
          List.of("a\0b"),
          List.of("ab"),
          List.of("\u0100"),
          List.of("\uD83D"),
          List.of("\uD83D\uDE00"),
          List.of("\uFFFD"));

  private static byte[] encodeEntry(List<?> key, String objectId) {
    byte[] bytes = IndexKey.encodeKey(key);
    byte[] id = objectId.getBytes(UTF_8);
    return ByteBuffer.allocate(bytes.length + 1 + id.length)
        .put(bytes)
        .put((byte) 0)
        .put(id)
        .array();
  }

  @Test
  void entriesAreInTheOrderOfTheirKeysAndDecode() {
    List<byte[]> entries =
        ASCENDING_KEYS.stream().map(key -> encodeEntry(key, "orc/\u00FF")).toList();
    assertThat(entries).isSortedAccordingTo(Arrays::compareUnsigned);
    assertThat(entries.stream().map(IndexKey::decodeParts).toList()).isEqualTo(ASCENDING_KEYS);
    assertThat(entries.stream().map(IndexKey::decodeObjectId)).containsOnly("orc/\u00FF");
  }

  @Test
  void equalNumbersHaveOneKey() {
    assertThat(IndexKey.encodeKey(List.of(-0.0, 7))).isEqualTo(IndexKey.encodeKey(List.of(0, 7.0)));
  }

  @Test
  void prefixSelectsExactlyTheKeysThatBeginWithItsParts() {
    for (List<Object> prefix : ASCENDING_KEYS) {
      IndexQuery query =
          IndexQuery.create(
              "orc",
              new IndexManifest("any", 1, 1),
              new IndexQuery.Options(prefix, null, null, false, 1, null));
      for (List<Object> key : ASCENDING_KEYS) {
        byte[] entry = encodeEntry(key, "orc/1");
        assertThat(
                Arrays.compareUnsigned(query.from(), entry) <= 0
                    && Arrays.compareUnsigned(entry, query.to()) < 0)
            .as("%s begins with %s", key, prefix)
            .isEqualTo(Collections.indexOfSubList(key, prefix) == 0);
      }
    }
  }
}

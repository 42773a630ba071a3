package dev.leasehold.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "orc", "orc/", "/1", "orc/a/b", "o rc/1", "orc/\u0000", "orc/\ud800"})
  void rejectsMalformedObjectId(String objectId) {
    assertThat(ObjectIds.isValid(objectId)).isFalse();
  }

  @Test
  void acceptsUnicodeKey() {
    assertThat(ObjectIds.isValid("item/épée 🗡")).isTrue();
  }

  @Test
  void spreadsConsecutiveKeysOverShards() {
    int[] counts = new int[64];
    for (int key = 0; key < 64_000; key++) {
      counts[ShardMap.createUniform(counts.length, false).getShardId("orc/" + key)]++;
    }
    assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void readsTimestampOfUuidV7Only() {
    assertThat(CallIds.getTimestampMillis(CallIds.createUuidV7(1_800_000_000_123L, new Random(1))))
        .isEqualTo(1_800_000_000_123L);
    assertThat(CallIds.getTimestampMillis("9f1c2a34-5b6d-4e7f-8a9b-0c1d2e3f4a5b"))
        .isEqualTo(CallIds.PERMANENT);
    assertThat(CallIds.getTimestampMillis("order-17")).isEqualTo(CallIds.PERMANENT);
  }

  @Test
  void normalizesEverySpellingOfOneCallId() {
    String uuid = "01a2f3a1-7c30-7b1e-9c55-0e6f3d1c2b4a";
    String upperCase = uuid.toUpperCase(Locale.ROOT);
    assertThat(
            Stream.of(uuid, upperCase, '"' + uuid + '"', '"' + upperCase + '"')
                .map(CallIds::normalize))
        .containsOnly(uuid);
    assertThat(CallIds.normalize("\"a\\\"b\\\\\"")).isEqualTo("a\"b\\");
    assertThat(CallIds.normalize("\"\\\"a\\\"\"")).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Order-1", "\"", "\"\"", "\"a\"b\"", "\"a\\\"", "\"a\\n\""})
  void keepsOtherCallIdsUnchanged(String callId) {
    assertThat(CallIds.normalize(callId)).isEqualTo(callId);
  }
}

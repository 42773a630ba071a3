package dev.leasehold.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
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
      counts[ObjectIds.getShardId("orc/" + key, counts.length)]++;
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
}

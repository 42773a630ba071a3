package dev.leasehold.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AddedFieldsTest {
  enum Color {
    RED,
    GREEN
  }

  record Version1(long id) {}

  record Version2(long id, @Added int count) {}

  record Version3(
      long id,
      @Added int count,
      @Added long total,
      @Added boolean isSet,
      @Added double ratio,
      @Added String name,
      @Added byte[] data,
      @Added List<Long> values,
      @Added Map<String, Long> totals,
      @Added Color color,
      @Added @Nullable String note) {}

  sealed interface Variant {
    @Tag(0)
    record Empty(@Added int value) implements Variant {}
  }

  record Inner(int id, @Added int value) {}

  record Unchanged(Inner inner) {}

  record Outer(Unchanged first, Variant variant, Inner last, @Added int value) {}

  record Misordered(@Added int count, long id) {}

  record WithoutDefault(long id, @Added Inner inner) {}

  private static final Codec<Version1> CODEC_1 = Codec.of(Version1.class);
  private static final Codec<Version2> CODEC_2 = Codec.of(Version2.class);
  private static final Codec<Version3> CODEC_3 = Codec.of(Version3.class);

  @Test
  void decodesEarlierBytesWithDefaultsAndEncodesThemUnchanged() {
    byte[] bytes1 = CODEC_1.encode(new Version1(128));
    byte[] bytes2 = CODEC_2.encode(new Version2(128, 7));

    assertThat(CODEC_3.decode(bytes1)).usingRecursiveComparison().isEqualTo(createValue(0, null));
    assertThat(CODEC_3.decode(bytes2)).usingRecursiveComparison().isEqualTo(createValue(7, null));
    assertThat(CODEC_3.encode(createValue(0, null))).isEqualTo(bytes1);
    assertThat(CODEC_3.encode(createValue(7, null))).isEqualTo(bytes2);
  }

  @Test
  void roundTripsEveryTypeOfAddedField() {
    Version3 complete =
        new Version3(
            1,
            2,
            3,
            true,
            -0.0,
            "a",
            new byte[] {4},
            List.of(5L),
            Map.of("b", 6L),
            Color.GREEN,
            "c");
    for (Version3 value : List.of(complete, createValue(0, ""))) {
      assertThat(CODEC_3.decode(CODEC_3.encode(value))).usingRecursiveComparison().isEqualTo(value);
    }
  }

  @Test
  void refusesUnknownFields() {
    byte[] bytes = CODEC_3.encode(createValue(0, "note"));

    assertThatThrownBy(() -> CODEC_1.decode(bytes))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("has added fields; this program knows 0");
    assertThatThrownBy(() -> CODEC_2.decode(bytes))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("has 10 added fields; this program knows 1");
  }

  @Test
  void assignsEachMarkerToItsOwnRecord() {
    Codec<Outer> codec = Codec.of(Outer.class);
    Random random = new Random(1);
    IntSupplier values = () -> random.nextBoolean() ? 0 : random.nextInt(1 << 9);
    for (int iteration = 0; iteration < 10_000; iteration++) {
      Outer value =
          new Outer(
              new Unchanged(new Inner(values.getAsInt(), values.getAsInt())),
              new Variant.Empty(values.getAsInt()),
              new Inner(values.getAsInt(), values.getAsInt()),
              values.getAsInt());
      assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
    }
  }

  @Test
  void refusesInvalidDeclarations() {
    assertThatThrownBy(() -> Codec.of(Misordered.class)).hasMessageContaining("must be last");
    assertThatThrownBy(() -> Codec.of(WithoutDefault.class)).hasMessageContaining("@Nullable");
  }

  private static Version3 createValue(int count, @Nullable String note) {
    return new Version3(
        128, count, 0, false, 0, "", new byte[0], List.of(), Map.of(), Color.RED, note);
  }
}

package dev.leasehold.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Shape {
    @Tag(1)
    record Point() implements Shape {}

    @Tag(5)
    record Circle(double radius) implements Shape {}
  }

  record Sample(
      int count,
      long total,
      boolean isSet,
      String name,
      @Nullable String note,
      byte @Nullable [] data,
      Color color,
      List<Shape> shapes,
      Map<String, List<Long>> series) {}

  private static final Codec<Sample> CODEC = Codec.of(Sample.class);
  private static final Sample SAMPLE =
      new Sample(
          -1,
          Long.MIN_VALUE,
          true,
          "épée 🗡",
          null,
          new byte[] {1, 2},
          Color.GREEN,
          List.of(new Shape.Point(), new Shape.Circle(-0.5)),
          Map.of("a", List.of(1L, 300L)));

  @Test
  void roundTripsEverySupportedType() {
    assertThat(CODEC.decode(CODEC.encode(SAMPLE))).usingRecursiveComparison().isEqualTo(SAMPLE);
  }

  @Test
  void rejectsEveryTruncationAndTrailingBytes() {
    byte[] encoded = CODEC.encode(SAMPLE);
    for (int length = 0; length <= encoded.length + 1; length++) {
      byte[] input = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatThrownBy(() -> CODEC.decode(input)).isInstanceOf(DecodingException.class);
      }
    }
  }

  @Test
  void rejectsUnknownTag() {
    assertThatThrownBy(() -> Codec.of(Shape.class).decode(new byte[] {3}))
        .hasMessage("Unknown tag 3");
  }

  @Test
  void rejectsLengthBeyondInput() {
    ByteWriter output = new ByteWriter();
    output.writeInt(Integer.MAX_VALUE);
    assertThatThrownBy(() -> Codec.of(String.class).decode(output.toByteArray()))
        .hasMessageContaining("outside the remaining 0 bytes");
  }

  @Test
  void keepsStoredFormatOfTurnRecords() {
    TurnRecord record =
        new TurnRecord(
            "a/b",
            2,
            300,
            1,
            new TurnInput.Tick(7),
            3,
            0,
            new byte[] {9},
            List.of(),
            List.of(),
            List.of(),
            null);
    assertThat(HexFormat.of().formatHex(TurnRecord.CODEC.encode(record)))
        .isEqualTo("03612f6202ac020101070300010900000000");
  }
}

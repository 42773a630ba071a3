package dev.leasehold.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Every static {@link Codec} of the product; the input's first byte selects one. */
final class CodecTarget implements FuzzTarget {
  private final List<Codec<?>> codecs;

  CodecTarget() throws ReflectiveOperationException {
    Map<String, Codec<?>> codecsByName = new TreeMap<>();
    for (JavaClass type : new ClassFileImporter().importPackages("dev.leasehold")) {
      for (JavaField declared : type.getFields()) {
        if (declared.getRawType().isEquivalentTo(Codec.class)
            && declared.getModifiers().contains(JavaModifier.STATIC)) {
          Field field = declared.reflect();
          field.setAccessible(true);
          codecsByName.put(declared.getFullName(), (Codec<?>) field.get(null));
        }
      }
    }
    codecs = List.copyOf(codecsByName.values());
  }

  /**
   * Small numbers are valid as tags, lengths and values, so some random sequences of them decode.
   */
  @Override
  public List<byte[]> createSeeds() {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> seeds = new ArrayList<>();
    for (int attempt = 0; attempt < 50 * codecs.size(); attempt++) {
      byte[] input = new byte[64];
      for (int index = 1; index < input.length; index++) {
        input[index] = (byte) random.nextInt(index == 3 ? 64 : 3);
      }
      input[0] = (byte) (attempt % codecs.size());
      if (decodeInput(input)) {
        seeds.add(input);
      }
    }
    return seeds;
  }

  @Override
  public boolean decodeInput(byte[] input) {
    return input.length > 0
        && checkRoundTrip(
            codecs.get((input[0] & 0xFF) % codecs.size()),
            new ByteReader(input, 1, input.length - 1));
  }

  private static <T> boolean checkRoundTrip(Codec<T> codec, ByteReader input) {
    T value;
    try {
      value = codec.read(input);
    } catch (DecodingException _) {
      return false;
    }
    byte[] encoded = codec.encode(value);
    assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
    return true;
  }
}

package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectIndexTest {
  /** "Aa" and "BB" have the same hash code, and a zero byte equals the padding of a short key. */
  private static final List<String> ID_PARTS = List.of("a", "/", "Aa", "BB", "\0", "é", "😀");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keyDependsOnTheWholeIdAndOnNoSurroundingByte() {
    List<String> objectIds = createObjectIds();
    List<StoredObject> objects =
        objectIds.stream().map(id -> new StoredObject(ObjectKey.of(id))).toList();
    for (String objectId : objectIds) {
      byte[] bytes = objectId.getBytes(UTF_8);
      int offset = random.nextInt(10);
      byte[] buffer = new byte[offset + bytes.length + random.nextInt(20)];
      random.nextBytes(buffer);
      System.arraycopy(bytes, 0, buffer, offset, bytes.length);

      ObjectKey key = ObjectKey.read(buffer, offset, bytes.length);

      assertThat(key.toObjectId()).isEqualTo(objectId);
      assertThat(key.computeHash()).isNotZero().isEqualTo(ObjectKey.of(objectId).computeHash());
      assertThat(objects.stream().filter(object -> object.hasKey(key)).map(object -> object.id))
          .containsExactly(objectId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 500})
  void behavesLikeAMapDespiteOutdatedGuesses(int keyCount) {
    List<ObjectKey> keys = createObjectIds().stream().limit(keyCount).map(ObjectKey::of).toList();
    ObjectIndex index = new ObjectIndex();
    Map<String, StoredObject> expected = new HashMap<>();
    for (int step = 0; step < 30_000; step++) {
      ObjectKey key = keys.get(random.nextInt(keyCount));
      StoredObject object = expected.get(key.toObjectId());
      index.removeObject(new StoredObject(key));
      assertThat(index.findObject(key)).isSameAs(object);
      assertThat(index.findObject(ObjectKey.of(key.toObjectId()))).isSameAs(object);
      if (object == null) {
        index.addObject(expected.computeIfAbsent(key.toObjectId(), _ -> new StoredObject(key)));
      } else {
        index.removeObject(expected.remove(object.id));
      }
      if (step % 100 == 0) {
        index.guessObjects(keys, 0, keyCount);
      }
    }
    assertThat(index.listObjects()).containsExactlyInAnyOrderElementsOf(expected.values());
  }

  private List<String> createObjectIds() {
    return Stream.generate(
            () ->
                "x".repeat(random.nextInt(18))
                    + random
                        .ints(random.nextInt(4), 0, ID_PARTS.size())
                        .mapToObj(ID_PARTS::get)
                        .collect(Collectors.joining()))
        .distinct()
        .limit(1_000)
        .toList();
  }
}

package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectIndexTest {

  private static final List<String> ID_PARTS = List.of("a", "/", "Aa", "BB", "\0", "é", "😀");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keyDependsOnTheWholeIdAndOnNoSurroundingByte() {
    List<String> objectIds = createObjectIds();
    ObjectIndex index = new ObjectIndex();
    List<Integer> handles = objectIds.stream().map(id -> index.addId(id.getBytes(UTF_8))).toList();
    for (int position = 0; position < objectIds.size(); position++) {
      byte[] bytes = objectIds.get(position).getBytes(UTF_8);
      int offset = random.nextInt(10);
      byte[] buffer = new byte[offset + bytes.length + random.nextInt(20)];
      random.nextBytes(buffer);
      System.arraycopy(bytes, 0, buffer, offset, bytes.length);

      ObjectKeys keys = new ObjectKeys(buffer, new int[] {offset, bytes.length});

      assertThat(keys.getObjectId(0)).isEqualTo(objectIds.get(position));
      assertThat(keys.copyId(0)).isEqualTo(bytes);
      assertThat(index.findHandle(keys, 0)).isEqualTo(handles.get(position));
      assertThat(handles.stream().filter(handle -> keys.hasId(0, index.getId(handle))))
          .containsExactly(handles.get(position));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 500})
  void behavesLikeAMap(int keyCount) {
    ObjectKeys keys = ObjectKeys.of(createObjectIds().subList(0, keyCount));
    ObjectIndex index = new ObjectIndex();
    int[] expected = new int[keyCount];
    for (int step = 0; step < 30_000; step++) {
      int position = random.nextInt(keyCount);
      assertThat(index.findHandle(keys, position)).isEqualTo(expected[position]);
      expected[position] = toggleKey(index, keys, position);
      if (step % 100 == 0) {
        index.findHandles(keys);
        assertThat(keys.handles).isEqualTo(expected);
      }
    }
    assertThat(index.getEndHandle()).as("handles are reused").isLessThan(2 * keyCount);
  }

  @Test
  void concurrentLookupNeverYieldsTheHandleOfAnotherObject() throws InterruptedException {
    List<String> objectIds = createObjectIds();
    ObjectKeys ownKeys = ObjectKeys.of(objectIds);
    ObjectIndex index = new ObjectIndex();
    var results = new LinkedBlockingQueue<CompletableFuture<ObjectKeys>>();
    int validCount = 0;
    try (var threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 2_000; round++) {
        results.put(
            CompletableFuture.supplyAsync(
                () -> {
                  ObjectKeys keys = ObjectKeys.of(objectIds);
                  index.findHandles(keys);
                  return keys;
                },
                threads));
        for (int step = 0; step < 40; step++) {
          toggleKey(index, ownKeys, random.nextInt(ownKeys.size));
        }
        if (results.size() > 2) {
          ObjectKeys keys = results.take().join();
          index.validateHandles(keys);
          for (int position = 0; position < keys.size; position++) {
            byte[] id = index.getId(keys.handles[position]);
            validCount += id == null ? 0 : 1;
            if (id != null && !keys.hasId(position, id)) {
              throw new AssertionError(keys.getObjectId(position) + " has another object's handle");
            }
          }
        }
      }
    }
    assertThat(validCount).isGreaterThan(10_000);
  }

  private static int toggleKey(ObjectIndex index, ObjectKeys keys, int position) {
    int handle = index.findHandle(keys, position);
    if (handle == ObjectIndex.NO_HANDLE) {
      return index.addId(keys.copyId(position));
    }
    index.freeHandle(handle);
    index.recycleHandles();
    return ObjectIndex.NO_HANDLE;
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

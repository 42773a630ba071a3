package dev.leasehold.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.ShardMap.Range;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  @Test
  void uniformMapRoutesLikeFormats1To4() {
    for (int shardCount = 1; shardCount <= Frame.MAX_SHARD_COUNT; shardCount++) {
      ShardMap map = ShardMap.createUniform(shardCount, false);
      for (Range range : map.ranges().subList(1, shardCount)) {
        assertThat((range.firstHash() * shardCount) >>> 32).isEqualTo(range.shardId());
        assertThat(((range.firstHash() - 1) * shardCount) >>> 32).isEqualTo(range.shardId() - 1);
      }
      for (int key = 0; key < 500; key++) {
        String objectId = "orc/{district7}" + key;
        assertThat(map.getShardId(objectId))
            .isEqualTo(((ObjectIds.computeHash(objectId) >>> 32) * shardCount) >>> 32);
      }
    }
  }

  @Test
  void rangeIncludesItsFirstHashAndShardIdsMayHaveGaps() {
    long hash = ObjectIds.computeHash("orc/1") >>> 32;
    ShardMap map =
        new ShardMap(
            7, List.of(new Range(0, 5), new Range(hash, 2), new Range(hash + 1, 5)), false);

    assertThat(map.getShardId("orc/1")).isEqualTo(2);
    assertThat(map.getShardId("orc/2")).isEqualTo(5);
    assertThat(map.getShardIds()).containsExactly(2, 5);
    assertThat(map.getShardIdLimit()).isEqualTo(6);
    assertThat(map.hasShard(3)).isFalse();
    Codec<ShardMap> codec = Codec.of(ShardMap.class);
    assertThat(codec.decode(codec.encode(map))).isEqualTo(map);
  }

  @Test
  void partitionKeySelectsTheRangeWhateverTheRestOfTheId() {
    ShardMap map = ShardMap.createUniform(64, true);
    long expected = ObjectIds.computeHash("district7") >>> 32;

    assertThat(List.of("orc/{district7}12", "zone/{district7}", "item/a{district7}{b}"))
        .allSatisfy(id -> assertThat(map.computeRoutingHash(id)).isEqualTo(expected));
    assertThat(List.of("orc/12", "orc/{}12", "orc/{}{a}", "orc/{a", "orc/a}", "orc/}a{"))
        .allSatisfy(
            id ->
                assertThat(map.computeRoutingHash(id)).isEqualTo(ObjectIds.computeHash(id) >>> 32));
  }

  @Test
  void invalidRangesAreRefused() {
    for (List<Range> ranges :
        List.of(
            List.<Range>of(),
            List.of(new Range(1, 0)),
            List.of(new Range(0, 0), new Range(0, 1)),
            List.of(new Range(0, 0), new Range(ShardMap.HASH_LIMIT, 1)),
            List.of(new Range(0, -1)),
            List.of(new Range(0, Frame.CONTROL_GROUP_ID)))) {
      assertThatThrownBy(() -> new ShardMap(1, ranges, false))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void addsFillsEmptiesAndRemovesShard() {
    ShardMap initial = ShardMap.createUniform(1, true);
    ShardMap added = initial.addShard(5);
    assertThat(added.getShardIds()).containsExactly(0, 5);
    assertThat(added.listRanges(5)).isEmpty();

    ShardMap split =
        added.reassignRange(new HashRange(10, 20), 5).reassignRange(new HashRange(20, 30), 5);
    assertThat(split.listRanges(5)).containsExactly(new HashRange(10, 30));
    assertThat(split.listRanges(0))
        .containsExactly(new HashRange(0, 10), new HashRange(30, ShardMap.HASH_LIMIT));
    assertThat(split.ownsRange(5, new HashRange(10, 31))).isFalse();
    assertThatThrownBy(() -> split.removeShard(5)).hasMessageContaining("owns a range");

    ShardMap emptied = split.reassignRange(new HashRange(10, 30), 0);
    assertThat(emptied.emptyShardIds()).containsExactly(5);
    assertThat(emptied.removeShard(5)).isEqualTo(initial.withVersion(6));
  }
}

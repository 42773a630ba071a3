package dev.leasehold.script;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The methods of an array with holes give the results of their generic algorithms. */
class SparseArrayTest {
  @Test
  void treatsHolesLikeArrayLikeObject() {
    LoadedRelease release =
        TestObject.compile(
            """
            const collect = (seen, value, index) => [...seen, index];
            const CALLS = [
              ['splice', 1, 0, 7], ['splice', 3, 0, 7, 8], ['splice', 4, 0, 7], ['splice', 0, 1], ['splice', 1, 2],
              ['splice', 2, 1, 7, 8], ['unshift', 7], ['shift'], ['pop'], ['push', 7], ['reverse'], ['sort'], ['slice', 1],
              ['copyWithin', 0, 2], ['reduce', collect, []], ['reduceRight', collect, []], ['indexOf', undefined],
              ['lastIndexOf', undefined], ['includes', undefined], ['flat'], ['map', String, null], ['filter', () => true, null]];
            const describe = (value) => JSON.stringify(
              typeof value === 'object' ? [value.length, Object.entries(value).filter(([key]) => key !== 'length')] : value);
            function createArray(mask, style) {
              const values = style % 2 ? ['a', 'b', 'c', 'd'] : Array.of(1, 2, 3, 4);
              const array = style < 2 ? new Array(4) : values;
              for (let index = 0; index < 4; index++) {
                if (mask & (1 << index)) array[index] = values[index];
                else delete array[index];
              }
              return array;
            }
            function findDifferences() {
              const differences = {};
              for (let input = 0; input < 64; input++) for (const first of CALLS) for (const second of CALLS) {
                const array = createArray(input % 16, input >> 4);
                const arrayLike = { ...array, length: 4 };
                for (const [name, ...args] of [first, second]) {
                  const before = describe(array);
                  const [actual, expected] = [array, arrayLike].map((target) => describe([][name].apply(target, args)) + describe(target));
                  if (actual !== expected) { differences[name] ??= `${before} ${args}: ${actual}, not ${expected}`; break; }
                }
              }
              return differences;
            }
            export default defineObject({ methods: { findDifferences } });
            """);

    assertThat(new TestObject(release, ReloadMode.NEVER).call("findDifferences")).isEqualTo("{}");
  }
}

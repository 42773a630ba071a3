package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import java.util.ArrayList;
import java.util.List;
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
              ['lastIndexOf', undefined], ['includes', undefined], ['flat'], ['map', String, null], ['filter', () => true, null],
              ['put', 0, 9], ['put', 2, 'x'], ['put', 5, 9], ['remove', 0], ['remove', 2], ['resize', 2], ['resize', 5],
              ['shift'], ['splice', 0, 2], ['splice', -2], ['splice', Infinity, NaN, 0.5]];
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
            const METHODS = {
              put(index, value) { this[index] = value; this.length = Math.max(this.length, index + 1); },
              remove(index) { delete this[index]; },
              resize(length) {
                if (!Array.isArray(this)) for (let index = length; index < this.length; index++) delete this[index];
                this.length = length;
              },
            };
            function compareRandomCalls(ctx, input) {
              const array = createArray(input % 32 < 16 ? input % 16 : 15, (input >> 5) % 4);
              const arrayLike = { ...array, length: 4 };
              for (let count = 0; count < 8; count++) {
                const [name, ...args] = CALLS[Math.floor(Math.random() * CALLS.length)];
                console.log(`${describe(array)}.${name}(${args})`);
                const [actual, expected] = [array, arrayLike].map(
                  (target) => describe((METHODS[name] ?? [][name]).apply(target, args)) + describe(target));
                if (actual !== expected) throw `${actual} instead of ${expected}`;
              }
            }
            export default defineObject({ methods: { compareRandomCalls } });
            """);
    TestObject object = new TestObject(release, ReloadMode.NEVER);
    List<String> differences = new ArrayList<>();

    for (int input = 0;
        input < Integer.getInteger("leasehold.test.arraySequences", 2000);
        input++) {
      object.host.logLines.clear();
      Failure failure =
          object.run(HandlerKind.METHOD, "compareRandomCalls", Integer.toString(input)).failure();
      if (failure != null) {
        differences.add(
            object.host.logLines + ": " + failure.message().lines().findFirst().orElseThrow());
      }
    }

    assertThat(differences).isEmpty();
  }

  @Test
  void keepsElementsOfRefilledArrayThatGetsHole() {
    LoadedRelease release =
        TestObject.compile(
            """
            const CLEARERS = [(list) => list.shift(), (list) => list.pop(), (list) => list.splice(0), (list) => (list.length = 0)];
            const refill = () => CLEARERS.map((clear) => {
              const list = Array.of(1, 2);
              list.shift();
              clear(list);
              list.push(7, 8);
              list.pop();
              list[2] = 9;
              return String(list);
            });
            export default defineObject({ methods: { refill } });
            """);

    assertThat(new TestObject(release, ReloadMode.NEVER).call("refill"))
        .isEqualTo("['7,,9','7,,9','7,,9','7,,9']");
  }
}

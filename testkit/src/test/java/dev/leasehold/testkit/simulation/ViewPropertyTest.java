package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.object.ObjectReply;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After random changes, each watch has the value that a new run of its view returns as a query, and
 * a small change has a small patch.
 */
class ViewPropertyTest extends WatchTestBase {
  private static final List<String> VIEWS =
      List.of("state", "copy", "first", "keys", "slices", "range", "lookups", "search", "bytes");

  private static final String SCRIPT =
      """
      import { ByteArray, defineObject, SortedMap } from "leasehold";
      const KEYS = ["a", "b", "c", "0", "7", "x/y", "~1", "", "__proto__", "é😀"];
      function createRandom(seed) {
        return (bound) => (seed = (seed * 48271 + 11) % 2147483647) % bound;
      }
      const pickKey = (random) => (random(2) ? KEYS[random(KEYS.length)] : "k" + random(90));
      function createValue(random, depth) {
        const list = () => Array.from({ length: random(5) }, () => createValue(random, depth - 1));
        const pairs = () => list().map((value) => [pickKey(random), value]);
        switch (random(depth > 0 ? 9 : 4)) {
          case 0: return random(3);
          case 1: return random(100) / 8;
          case 2: return [null, true, false, "\\n\\"@"][random(4)];
          case 3: return "s" + random(3);
          case 4: case 5: return list();
          case 6: return new SortedMap(pairs());
          default: return Object.fromEntries(pairs());
        }
      }
      const listValues = (node) => (node instanceof SortedMap ? [...node.values()] : Object.values(node));
      const isContainer = (value) => typeof value === "object" && value !== null;
      function pickContainer(random, state) {
        let node = state[["list", "record", "large", "map"][random(4)]];
        for (;;) {
          const children = listValues(node).filter(isContainer);
          if (children.length === 0 || random(2)) return node;
          node = children[random(children.length)];
        }
      }
      function changeContainer(random, node) {
        const value = createValue(random, 2);
        const key = pickKey(random);
        if (node instanceof SortedMap) {
          if (random(3)) node.set(key, value);
          else node.delete([...node.keys()][random(node.size + 1)] ?? key);
        } else if (!Array.isArray(node)) {
          if (random(3)) node[key] = random(9) ? value : undefined;
          else delete node[Object.keys(node)[random(9)] ?? key];
        } else {
          const index = random(node.length + 1);
          [() => node.push(value), () => node.unshift(value), () => node.shift(), () => node.reverse(),
            () => (node[index] = value), () => node.splice(index, random(3), value)][random(6)]();
        }
      }
      const createRows = (length) => Array.from({ length }, (_, id) => ({ id, score: 0 }));
      export default defineObject({
        init: () => ({
          list: [], record: {}, map: new SortedMap(), bytes: new ByteArray(4), rows: createRows(300),
          large: Object.fromEntries(Array.from({ length: 70 }, (_, index) => ["k" + index, index])),
          cells: Array.from({ length: 300 }, (_, index) => (index * index) % 3),
        }),
        methods: {
          change(ctx, seed) {
            const random = createRandom(seed);
            for (let count = random(4); count >= 0; count--) changeContainer(random, pickContainer(random, ctx.state));
            const { state } = ctx;
            if (random(8) === 0) state.list = state.list.filter(() => random(4));
            if (random(8) === 0) state.record[pickKey(random)] = state.list.pop();
            if (random(8) === 0) state.bytes.write(random(4), [random(256)]);
            if (random(8) === 0) throw new Error("undone");
          },
          widenContainers({ state }) {
            for (let index = 0; index < 70; index++) {
              state.list.push({ cells: createRows(index % 20 ? 1 : 20) });
              state.large["k" + index] = createRows(index % 20 ? 1 : 20);
              state.map.set("k" + index, { index });
            }
          },
          async restoreDetachedParent(ctx) {
            const original = ctx.state.rows;
            ctx.state.rows = [...original];
            await ctx.sleep(100);
            ctx.state.rows[0].score = 5;
            await ctx.sleep(100);
            ctx.state.rows = original;
          },
          edit(ctx, name) {
            const { rows, cells } = ctx.state;
            ({
              none() {},
              slide() { rows.shift(); rows.push({ id: -1 }); cells.shift(); cells.push(2); },
              scatter() { rows[3].score++; rows[200].score++; cells[10] = 2; cells[11] = 2; },
              move() { rows.splice(20, 0, ...rows.splice(250, 1)); rows.push(...rows.splice(5, 1)); },
              filter() { ctx.state.rows = rows.filter(({ id }) => id % 100 !== 50); },
            })[name]();
          },
        },
        views: {
          state: (ctx) => ctx.state,
          copy: (ctx) => structuredClone([ctx.state.list, ctx.state.record, ctx.state.large]),
          first: (ctx) => ({ element: ctx.state.list[0], again: ctx.state.list[0], a: ctx.state.record.a }),
          keys: ({ state }) => [Object.keys(state.record), Object.keys(state.large), state.map.size, state.list.length],
          slices: ({ state }) => [state.list.slice(-2), { ...state.record }, JSON.stringify(state.list)],
          range: ({ state }) => new SortedMap(state.map.range({ from: "b", limit: 3 })),
          lookups: ({ state }) => ["b" in state.record, "k80" in state.large, state.large.k81, state.large.k3, state.map.get("c"), state.map.has("a")],
          search: ({ state }) => [state.list.indexOf(1), state.list.findIndex(Array.isArray), state.list.includes("s1")],
          bytes: ({ state }) => state.bytes.read(1, 2),
          mapped: ({ state }) => ({ rows: state.rows.map((row) => ({ ...row })), cells: [...state.cells] }),
        },
      });
      """;

  ViewPropertyTest() {
    super(SCRIPT);
  }

  @BeforeEach
  void createBox() {
    callMethod("box/1", "edit", "'none'");
  }

  private void assertCurrent(Watcher watcher, String view) {
    var expected = (ObjectReply.Success) cluster.waitFor(submitCall("box/1", view, "{}"));
    assertThat(watcher.failure).isNull();
    assertThat(watcher.updates.getLast().value())
        .as("%s at version %d", view, expected.version())
        .isEqualTo(SimulatedClient.parseJson(expected.result()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsEveryWatchEqualToItsQuery(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Watcher> watchers = VIEWS.stream().map(this::watchView).toList();

    for (int round = 0; round < 250; round++) {
      for (int count = random.nextInt(3); count > 0; count--) {
        submitCall("box/1", "change", "" + random.nextInt(1 << 30));
      }
      assertThat(changeBox("change", "" + random.nextInt(1 << 30))).containsAnyOf("null", "undone");
      for (int index = 0; index < VIEWS.size(); index++) {
        assertCurrent(watchers.get(index), VIEWS.get(index));
      }
    }

    assertThat(watchers)
        .allSatisfy(
            watcher ->
                assertThat(watcher.updates)
                    .filteredOn(update -> update.patch() == null)
                    .hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 6})
  void keepsWatchesOfWideContainersEqualToTheirQueries(long seed) {
    callMethod("box/1", "widenContainers", "{}");

    keepsEveryWatchEqualToItsQuery(seed);
  }

  @Test
  void showsChangesOfChildrenWhileTheirParentWasDetached() {
    Watcher watcher = watchView("state");

    changeBox("restoreDetachedParent", "{}");

    assertCurrent(watcher, "state");
  }

  @ParameterizedTest
  @CsvSource({"slide, 4", "scatter, 4", "move, 4", "filter, 3"})
  void sendsOneOperationForEachChangedElement(String edit, int expectedCount) {
    List<Watcher> watchers = List.of(watchView("state"), watchView("mapped"));

    changeBox("edit", "'" + edit + "'");

    assertCurrent(watchers.getFirst(), "state");
    assertCurrent(watchers.getLast(), "mapped");
    for (Watcher watcher : watchers) {
      JsonNode patch = watcher.updates.getLast().patch();
      assertThat(patch).hasSize(expectedCount);
      assertThat(patch.toString()).hasSizeLessThan(300);
    }
  }
}

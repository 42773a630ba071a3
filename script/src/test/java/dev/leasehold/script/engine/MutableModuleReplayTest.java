package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.ScriptEngine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutableModuleReplayTest {
  private static final Map<String, String> SOURCES =
      Map.of(
          ModulePaths.SETTINGS_FILE,
          "{\"mutableModules\": [\"scripts/lib/cache.js\", \"tickets\"]}",
          ModulePaths.PACKAGE_DIRECTORY + "tickets.js",
          "let count = 0; export class Ticket { number = ++count; }",
          "scripts/lib/cache.js",
          """
          let count = 0;
          const paths = new Map();
          export const getNext = () => ++count;
          export const findPath = (goal) => paths.get(goal) ?? paths.set(goal, [0, goal]).get(goal);
          """,
          "scripts/test.js",
          """
          import { defineObject } from 'leasehold';
          import { findPath, getNext } from './lib/cache.js';
          import { Ticket } from 'tickets';
          const FIELDS = new WeakMap();
          const ITEMS = [{ price: 1 }, { price: 2 }];
          const wait = (ctx) => ctx.call('echo/1', 'echo');
          async function hold(ctx, value) { await wait(ctx); return value; }
          export default defineObject({ methods: {
            variable: (ctx) => hold(ctx, getNext()),
            property: (ctx) => hold(ctx, { list: [new Map([['key', `${getNext()}`]])] }),
            constant: (ctx) => hold(ctx, ITEMS[getNext() % 2]),
            operand: async (ctx) => [getNext(), await wait(ctx)],
            closure(ctx) { const value = getNext(); return wait(ctx).then(() => value); },
            combinator: (ctx) => Promise.all([getNext(), wait(ctx)]),
            async iterator(ctx) { for (const value of [0, getNext()]) await hold(ctx, value); },
            longArray: (ctx) => hold(ctx, [...Array(20_000).fill(0), getNext()]),
            typedArray: (ctx) => hold(ctx, new Int32Array(2_000_000).fill(getNext(), 1_999_999)),
            buffer: (ctx) => hold(ctx, Int32Array.of(getNext()).buffer),
            proxyTarget: (ctx) => hold(ctx, new Proxy({ value: getNext() }, {})),
            proxyTrap(ctx) { const value = getNext(); return hold(ctx, new Proxy({}, { has: () => value })); },
            getter(ctx) { const value = getNext(); return hold(ctx, { get value() { return value; } }); },
            weakMap: (ctx, key) => hold(ctx, [key, new WeakMap([[key, getNext()]])]),
            weakMapWithConstantKey: (ctx) => hold(ctx, new WeakMap([[ITEMS, getNext()]])),
            sharedWeakMap: (ctx, key) => hold(ctx, FIELDS.set(key, getNext()) && key),
            weakSet: (ctx, key) => hold(ctx, [new WeakSet(getNext() % 2 ? [key] : []), key]),
            packageInstance: (ctx) => hold(ctx, new Ticket()),
            tooLarge: (ctx) => hold(ctx, Array(600_000).fill(0)),
            async cache(ctx) {
              const detached = new Uint8Array(4);
              detached.buffer.transfer?.();
              const held = [findPath(7), (ctx.state.bag = { list: [] }), new Error('x'), new Date(), Math.random(), detached];
              held.push(new WeakMap([[held, 1], [ITEMS, 2]]), new WeakSet([held]), new Proxy(held, {}), Symbol());
              for (const step of held[0]) await Promise.all([hold(ctx, step), wait(ctx).finally(() => {})]);
              return held[0];
            },
          } });
          """);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failsHandlerOnlyIfReplayGivesItAnotherValue(boolean isCompiled) {
    try (ScriptEngine engine = new GraalEngine(null, isCompiled)) {
      TestObject object =
          new TestObject(
              engine.loadRelease(new Release(1, SOURCES, new ReleaseManifest(List.of()))),
              ReloadMode.FROM_DELTAS);
      for (String method :
          List.of(
              "variable",
              "property",
              "constant",
              "operand",
              "closure",
              "combinator",
              "iterator",
              "longArray",
              "typedArray",
              "buffer",
              "proxyTarget",
              "proxyTrap",
              "getter",
              "weakMap",
              "weakMapWithConstantKey",
              "sharedWeakMap",
              "weakSet",
              "packageInstance")) {
        object.start(method);
        assertThat(String.valueOf(object.completeOperation(0).failure()))
            .as(method)
            .contains("when it was replayed");
      }
      assertThat(object.callExpectingFailure("tooLarge")).contains("1000000 keys and values");
      assertThat(object.call("cache")).isEqualTo("[0,7]");
    }
  }
}

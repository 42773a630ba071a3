// Each step reads and writes a few entries of large containers. HandlerSnapshotTest drives it.
import { ByteArray, defineObject, SortedMap } from "leasehold";

const SIZE = 100;

function createRandom(seed) {
  return (bound) => {
    seed = (Math.imul(seed, 1103515245) + 12345) >>> 0;
    return (seed >>> 8) % bound;
  };
}

function createContainers() {
  const listEntries = () => Array.from({ length: SIZE }, (_, index) => [`key${index}`, { value: index }]);
  return {
    array: listEntries().map(([, entry]) => entry),
    object: Object.fromEntries(listEntries()),
    map: new SortedMap(listEntries()),
    bytes: new ByteArray(3 * SIZE),
  };
}

function applyOperation(random, { array, object, map, bytes }) {
  const index = random(array.length);
  const key = `key${random(SIZE + 10)}`;
  const entry = { value: random(1000) };
  const operations = [
    () => array[index],
    () => array[index].value++,
    () => (array[index] = entry),
    () => [array.shift(), array.push(entry)],
    () => [array.pop(), array.unshift(entry)],
    () => array.splice(index, random(3), entry),
    () => object[key],
    () => (object[key] = entry),
    () => [key in object, delete object[key]],
    () => random(4) === 0 && Object.keys(object).slice(index, index + 3),
    () => map.get(key),
    () => map.set(key, entry).size,
    () => map.delete(key),
    () => map.range({ from: key, limit: 3, reverse: random(2) === 0 }),
    () => [...bytes.read(random(2 * SIZE), random(SIZE))].join(),
    () => bytes.write(random(2 * SIZE), [entry.value % 256, 1]),
  ];
  return JSON.stringify(operations[random(operations.length)]());
}

export default defineObject({
  init: () => ({ containers: createContainers() }),
  methods: {
    async changeConcurrently(ctx, { seed }) {
      const random = createRandom(seed);
      let held = ctx.state.containers;
      const observed = [];
      for (let turn = random(12); turn >= 0; turn--) {
        if (random(3) === 0) held = ctx.state.containers;
        if (random(10) === 0) ctx.state.containers = random(2) === 0 ? held : createContainers();
        for (let count = random(8); count > 0; count--) observed.push(applyOperation(random, held));
        if (turn > 0) await ctx.call("echo/1", "echo", observed);
      }
    },

    /** Keeps the errors whose cause or text depends on the parents of a container. */
    async failExchanges(ctx) {
      const { containers } = ctx.state;
      const commit = () => (ctx.state.copy = containers.array);
      const messages = [];
      for (const plan of [() => containers.array[1].value++, () => ({ commit })]) {
        await ctx.exchange(plan).catch((error) => messages.push(error.message));
      }
      await ctx.sleep(1);
      return messages;
    },

    async readEntries(ctx, { stepCount }) {
      try {
        for (let index = 0; index < stepCount; index++) {
          const { array, object, map, bytes } = ctx.state.containers;
          await ctx.call("echo/1", "echo", [array[index], object.key1, map.get("key1"), bytes.read(0, 1)[0]]);
        }
      } finally {
        ctx.state.isCleanedUp = true;
      }
    },
  },
});

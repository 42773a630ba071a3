// These stay in the interpreter, so their jobs mix with those of compiled code.
class Subclass extends Promise {}
async function* generate(trace) {
  try {
    yield await 1;
    yield Promise.resolve(2);
  } finally {
    trace.push(await "generator closed");
  }
}
async function iterated(trace) {
  for await (const value of generate(trace)) if (value === 2) return await value;
}

// Lists the order in which async code runs. LanguageTest compares it with unmodified GraalJS.
// eslint-disable-next-line no-unused-vars
async function traceJobOrder() {
  const trace = [];
  const thenable = { then: (resolve) => resolve("thenable") };
  const fail = async () => {
    await null;
    throw "failure";
  };
  const shared = (async () => await "shared")();
  const tasks = {
    value: async () => await 1,
    fulfilled: async () => await Promise.resolve(2),
    rejected: async () => await Promise.reject(3),
    returnedPromise: async () => Promise.resolve(4),
    awaitedThenable: async () => await thenable,
    returnedThenable: async () => thenable,
    subclass: async () => await Subclass.resolve(5),
    firstWaiter: async () => await shared,
    callbackWaiter: () => shared.then((value) => value),
    lastWaiter: async () => await shared,
    all: async () => await Promise.allSettled([shared, fail()]),
    async caught() {
      try {
        return await fail();
      } catch (error) {
        return await error;
      } finally {
        trace.push(await "finally");
      }
    },
    iterated: () => iterated(trace),
    async destructured() {
      const growing = [undefined];
      const [length = growing.push(7), pushed, missing] = growing;
      const [first, , third = await 3, ...rest] = await Object.assign(new Array(5), { 0: 1, 4: 5 });
      const [custom] = Object.defineProperty([1], Symbol.iterator, { value: () => ["custom"].values() });
      const [[index], [, element]] = ["a", "b"].entries();
      return [length, pushed, missing, first, third, rest, custom, index, element];
    },
  };
  const record = (name) => (value) => trace.push([name, value]);
  let clock = Promise.resolve();
  for (let tick = 0; tick < 15; tick++) clock = clock.then(() => trace.push(tick));
  await Promise.all(Object.keys(tasks).map((name) => tasks[name]().then(record(name), record(`${name} threw`))));
  return [...trace];
}

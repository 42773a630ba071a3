// Cases for the compiler's fast paths, caches and control flow. LanguageTest compares them with unmodified GraalJS.
/* eslint-disable */
const OPERANDS = [0, -0, 1, -1, 3, 33, 2 ** 31 - 1, -(2 ** 31), 2 ** 53, 0.5, -1.5, NaN, Infinity];
OPERANDS.push("", "3", "text", "x".repeat(200), true, false, null, undefined, 2n, [2], { valueOf: () => 4 });
const TABLE = Object.freeze({ a: 1, b: 2, c: 3, d: 4, e: 5, f: 6 });
const FROZEN_LIST = Object.freeze([1, 2.5, "three"]);

class Point {
  constructor(a) {
    this.a = a;
  }
  get double() {
    return this.a * 2;
  }
  createGetter() {
    return () => [this.a, Point.name];
  }
}

const addOffset = ((offset) => {
  {
    const TABLE = "a variable of a sibling block";
  }
  return (value) => value + offset + TABLE.a;
})(10);

function countArguments() {
  return arguments.length;
}

function readInInterpreter() {
  return arguments[0].counter;
}

function describe(value) {
  if (typeof value !== "object" || value === null)
    return `${typeof value} ${Object.is(value, -0) ? "-0" : String(value)}`;
  return `{${Reflect.ownKeys(value).map((key) => `${String(key)}: ${key === "valueOf" ? "" : describe(value[key])}`)}}`;
}

function attempt(action) {
  try {
    return describe(action());
  } catch (error) {
    return `threw ${error?.name ?? error}`;
  }
}

function createIterable(log) {
  let count = 0;
  const iterator = { next: () => ({ done: count === 4, value: count++ }), return: () => ({ length: log("closed") }) };
  return Object.defineProperty({}, Symbol.iterator, { value: () => iterator });
}

const CASES = {
  operators(log) {
    // prettier-ignore
    const operators = [
      (a, b) => a + b, (a, b) => a - b, (a, b) => a * b, (a, b) => a / b, (a, b) => a % b, (a, b) => a & b,
      (a, b) => a | b, (a, b) => a ^ b, (a, b) => a << b, (a, b) => a >> b, (a, b) => a >>> b, (a, b) => a < b,
      (a, b) => a <= b, (a, b) => a > b, (a, b) => a >= b, (a, b) => a == b, (a, b) => a !== b, (a, b) => a ?? b,
      (a, b) => (a &&= b), (a, b) => !(a || !b), (a, b) => `${a}:${b}`, (a, b) => Math.min(a, b), (a, b) => Math.max(a, b),
      (a, b) => [`${a}`.slice(b), `${a}`.slice(1, b), `${a}`.startsWith(b), `${a}`.endsWith(b), `${a}`.includes(b)],
      (a, b) => [`${a}`.indexOf(b), `${a}`.lastIndexOf(b), `${a}`.indexOf(b, 1)], (a, b) => a ** b, (a) => +a,
      (a) => [a++, a, --a, -a, ~a, typeof a], (a) => [Math.floor(a), Math.ceil(a), Math.trunc(a), Math.abs(a), Math.sqrt(a)],
    ];
    for (const a of OPERANDS)
      for (const b of OPERANDS) log(operators.map((apply) => attempt(() => apply(a, b))).join());
  },

  variables(log) {
    const getters = [];
    for (let index = 0; index < 3; index++) getters.push(() => index++);
    for (const key in TABLE) getters.push(() => key);
    log([...getters, ...getters].map((get) => get()));
    let value = 1;
    log([value + (value = 5) + value, attempt(() => late), attempt(() => (late = 1)), hoisted(), typeof undeclared]);
    const late = 2;
    log([attempt(() => late++), attempt(() => undeclared), addOffset(1), new Point(3).createGetter()()]);
    function hoisted(first = 1, { second = first + 1 } = {}, ...rest) {
      var first;
      return [first, second, rest];
    }
    log([hoisted(3, undefined, 4, 5, 6), hoisted.length, hoisted.name, new hoisted(), String((a) => a)]);
    log([countArguments(), countArguments(undefined), countArguments(...FROZEN_LIST, 1, 2), Math.max(1, 2, 3)]);
  },

  properties(log) {
    const read = (object) => [object.a, object.f, object.length, object.double, object["0"], object?.b?.c];
    const write = (object) => [(object.a = 7), (object.f += 0.5), object];
    const createReceivers = () => [
      { a: 1, b: 2, c: 3, d: 4, e: 5, f: 6 },
      { ...TABLE, a: "replaced", g: 7, ["h"]: 8, i: 9 },
      Object.freeze({ ...TABLE }),
      Object.defineProperty({ ...TABLE }, "a", { get: () => "getter" }),
      Object.create(TABLE),
      new Proxy({}, { get: (_, key) => key }),
      ...[TABLE, new Point(2), [1], "text", 5, null, { f: 1, 1: 2, 0: 3, a: 4, f: 5 }, { ..."ab", constructor: 1 }],
    ];
    for (const order of [createReceivers(), createReceivers().reverse()]) {
      for (const receiver of order) log([attempt(() => read(receiver)), attempt(() => write(receiver))]);
    }
    log(new new Proxy(function () {}, { get: () => ({ double: "the proxy is new.target" }) })(1).double);
    const changing = { counter: "first" };
    log([readInInterpreter(changing), (changing.counter = "second"), readInInterpreter(changing)]);
    const prototype = {};
    const child = Object.create(prototype);
    const readInherited = () => child.a;
    log([readInherited(), (prototype.a = 1), readInherited(), delete prototype.a, readInherited()]);
    const { a, ["b"]: renamed, ...others } = { ...TABLE };
    delete others.d;
    for (let index = 0; index < 20; index++) others[`key${index}`] = index / 2;
    log([a, renamed, others]);
  },

  arrays(log) {
    for (const name of ["map", "filter", "forEach", "find", "findIndex", "some", "every"]) {
      for (const list of [[], [1, 2, 3], FROZEN_LIST, Object.assign(new Array(4), { 1: 2, 2: undefined })]) {
        log(list[name]((element, index, array) => log([element, index, array === list]) && element > 1));
        log(attempt(() => list[name](() => list.pop() === 2)));
      }
    }
  },

  async controlFlow(log) {
    const leave = async (exit) => {
      outer: for (const value of createIterable(log)) {
        do {
          try {
            try {
              switch (await exit) {
                case "break":
                  break outer;
                default:
                  log("falls through");
                case "continue":
                  continue outer;
                case "throw":
                  throw value;
                case "return":
                case "override":
                  return [value, await value, value];
              }
            } finally {
              log(await "inner");
              if (exit === "override") continue;
            }
          } finally {
            log("outer");
          }
        } while (false);
      }
      return "end";
    };
    for (const exit of ["break", "continue", "throw", "return", "override", "other"])
      log(await leave(exit).catch(String));
    const [first, , third = 0] = createIterable(log);
    log([first, third, ...createIterable(log)]);
  },
};

async function traceSemantics() {
  const trace = [];
  for (const name in CASES) await CASES[name]((value) => trace.push(`${name} ${describe(value)}`));
  return trace;
}

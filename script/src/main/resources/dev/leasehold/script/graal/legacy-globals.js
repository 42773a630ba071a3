// Completes the global object of a legacy realm, for the handlers that version 0.1.0 suspended.
const { natives } = globalThis;

// A frozen property of a prototype forbids assigning that key on any object that inherits it, as in
// `error.name = "X"` or `scores["constructor"] = 1`. An accessor keeps such assignments working.
const ERROR_TYPES = [Error, AggregateError, RangeError, ReferenceError, SyntaxError, TypeError];
for (const { prototype } of [Object, ...ERROR_TYPES]) {
  for (const key of Object.getOwnPropertyNames(prototype)) {
    const inherited = prototype[key];
    Object.defineProperty(prototype, key, {
      get: () => inherited,
      set(value) {
        natives.defineOwn(this, key, value);
      },
    });
  }
}

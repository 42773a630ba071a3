// Defines the globals without I/O that browsers and Node.js have, and on which packages rely.
const { natives } = globalThis;

/** @param {object} owner @param {Record<string, unknown>} members */
function defineBuiltIns(owner, members) {
  for (const [name, value] of Object.entries(members)) {
    Object.defineProperty(owner, name, { value, writable: true, configurable: true });
  }
}

// The latest match of the realm may be that of another object.
for (const name of [..."123456789_&+`'"]
  .map((sign) => `$${sign}`)
  .concat("input", "lastMatch", "lastParen", "leftContext", "rightContext")) {
  Object.defineProperty(RegExp, name, {
    get() {
      throw new TypeError(`RegExp.${name} is not available; use the result of exec or match`);
    },
  });
}

// Compiled `using` declarations and decorators need these. esbuild's own fallback is the same registered symbol.
for (const name of ["dispose", "asyncDispose", "metadata"]) {
  if (!(name in Symbol)) defineBuiltIns(Symbol, { [name]: Symbol.for(`Symbol.${name}`) });
}

// Without an argument, these would read the machine's clock, which replay cannot repeat.
const dateFormats = Intl.DateTimeFormat.prototype;
const getBoundFormat = Object.getOwnPropertyDescriptor(dateFormats, "format").get;
const nativeFormatToParts = dateFormats.formatToParts;
Object.defineProperty(dateFormats, "format", {
  get() {
    const format = getBoundFormat.call(this);
    return (date = natives.now()) => format(date);
  },
});
defineBuiltIns(dateFormats, {
  formatToParts(date = natives.now()) {
    return nativeFormatToParts.call(this, date);
  },
});

const nativeDecode = TextDecoder.prototype.decode;
defineBuiltIns(TextDecoder.prototype, {
  /** @param {BufferSource} [input] @param {TextDecodeOptions} [options] */
  decode(input, options) {
    if (options?.stream && !Object.isExtensible(this)) {
      throw new TypeError("A module-level TextDecoder cannot use options.stream; create it inside a function");
    }
    return nativeDecode.call(this, input, options);
  },
});

const BASE64_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/** @param {string} name @param {string} message */
const createNamedError = (name, message) => Object.assign(new Error(message), { name });

/**
 * Splits the bits of `values` into groups of `outputWidth`, and drops an incomplete last group.
 * @param {number[]} values @param {number} inputWidth @param {number} outputWidth
 */
function regroupBits(values, inputWidth, outputWidth) {
  const groups = [];
  let bits = 0;
  let bitCount = 0;
  for (const value of values) {
    bits = (bits << inputWidth) | value;
    for (bitCount += inputWidth; bitCount >= outputWidth; bitCount -= outputWidth) {
      groups.push((bits >> (bitCount - outputWidth)) & ((1 << outputWidth) - 1));
    }
  }
  return groups;
}

/** @param {unknown} data */
function btoa(data) {
  const bytes = Array.from(`${data}`, (character) => character.charCodeAt(0));
  if (bytes.some((byte) => byte > 255))
    throw createNamedError("InvalidCharacterError", "The argument of btoa has a character above U+00FF");
  const digits = regroupBits([...bytes, 0], 8, 6).slice(0, Math.ceil((bytes.length * 4) / 3));
  return digits
    .map((digit) => BASE64_DIGITS[digit])
    .join("")
    .padEnd(Math.ceil(bytes.length / 3) * 4, "=");
}

/** @param {unknown} data */
function atob(data) {
  const text = `${data}`.replace(/[\t\n\f\r ]/g, "");
  const digits = Array.from(text.length % 4 === 0 ? text.replace(/==?$/, "") : text, (digit) =>
    BASE64_DIGITS.indexOf(digit),
  );
  if (digits.length % 4 === 1 || digits.includes(-1))
    throw createNamedError("InvalidCharacterError", "The argument of atob is not base64");
  return regroupBits(digits, 6, 8)
    .map((byte) => String.fromCharCode(byte))
    .join("");
}

/** @template {ArrayBufferView} T @param {T} array */
function getRandomValues(array) {
  if (!ArrayBuffer.isView(array) || !array[Symbol.toStringTag].includes("nt")) {
    throw createNamedError("TypeMismatchError", "The argument of getRandomValues must be a typed array of integers");
  }
  if (array.byteLength > 65536)
    throw createNamedError("QuotaExceededError", `byteLength is ${array.byteLength}; the limit is 65536`);
  const bytes = new Uint8Array(array.buffer, array.byteOffset, array.byteLength);
  for (let index = 0, bits = 0; index < bytes.length; index++) {
    bits = index % 6 === 0 ? natives.getSixRandomBytes() : Math.floor(bits / 256);
    bytes[index] = bits % 256;
  }
  return array;
}

function randomUUID() {
  const bytes = getRandomValues(new Uint8Array(16));
  bytes[6] = 0x40 | (bytes[6] & 0x0f);
  bytes[8] = 0x80 | (bytes[8] & 0x3f);
  const pairs = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0"));
  return [4, 2, 2, 2, 6].map((count) => pairs.splice(0, count).join("")).join("-");
}

/** @param {() => void} callback */
function queueMicrotask(callback) {
  if (typeof callback !== "function") throw new TypeError("callback must be a function");
  Promise.resolve().then(() => void callback());
}

// Only for the replay of a handler that saw this placeholder on version 0.2.0.
const { rejectUrlUse } = globalThis.natives;
if (rejectUrlUse) {
  const placeholder = function URL() {
    rejectUrlUse();
  };
  defineBuiltIns(placeholder, { canParse: placeholder, parse: placeholder });
  defineBuiltIns(globalThis, { URL: placeholder });
}

defineBuiltIns(globalThis, {
  self: globalThis,
  global: globalThis,
  crypto: { getRandomValues, randomUUID },
  performance: { now: natives.now, timeOrigin: 0 },
  atob,
  btoa,
  queueMicrotask,
});

// The clock is constant during a turn and the console keeps no state, so counters and timers log only their label.
for (const name of ["trace", "dir", "dirxml", "table", "group", "groupCollapsed", "count", "timeLog", "timeEnd"]) {
  console[name] = natives.info;
}
for (const name of ["groupEnd", "countReset", "time", "clear"]) console[name] = () => {};
console.assert = (condition, ...values) => void (condition || natives.error("Assertion failed:", ...values));

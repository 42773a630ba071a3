// Comparisons that yield a message instead of throwing.
import { isDeepStrictEqual } from "node:util";

/** @param {string} subject @param {unknown} actual @param {unknown} expected */
export function* compareValues(subject, actual, expected) {
  if (!isDeepStrictEqual(actual, expected)) {
    yield `${subject}: got ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`;
  }
}

/** Reports the first difference. @param {string} subject @param {unknown[]} actual @param {unknown[]} expected */
export function* compareLists(subject, actual, expected) {
  const index = [...actual, undefined].findIndex((value, index) => value !== expected[index]);
  if (index >= 0) yield* compareValues(`${subject}[${index}]`, actual[index], expected[index]);
}

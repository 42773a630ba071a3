# What 100,000 random programs found

Version: 0.2.0.

The quick set in CI passed throughout. The first large run (seeds from 1,000,000) had 8 differences, and only 99,977 programs ran. The
missing 23 looked like a counting error and were the worst finding: a thread had died on unreadable saved state. A second range, stopped early, showed
that three more times.

| Defect | Cause | Fix |
|---|---|---|
| Saved state could not be decoded. The same code is in 0.1.0 | A delta writes each list of keys once and then refers to it by number. The decoder numbered every list of up to 64 keys, the encoder only shared ones. An object that gains a key while it is outside the state has a short private list, so later numbers were off by one | The encoder counts as the decoder does. The format is unchanged |
| `[0.5, 2147483647 - n]` gave `-n` from its second execution, in the interpreter | GraalJS's array literal specializes to doubles and asks an integer subtraction for a double | Elements are evaluated through a node with only the generic method. The test also covers locals, properties, elements and typed arrays, which were right |
| `next()?.[await key]` called `next` twice, in the interpreter | GraalJS saves operands across `await` only where it can replace the access with any node; optional chains require a subclass | The same node, removed again where a call needs its receiver |

A first test of the second defect put all operators in one literal and passed without the fix: one element that returns an integer
switches the whole literal to its generic path. Each operator needs its own literal.

The fuzzer also skipped 169 programs that hit a documented rule which Node.js lacks, ignoring any earlier difference in them. It now
compares them with Node.js up to that reply, and the four variants with each other throughout.

One process uses few cores, probably because module parsing and class definition hold global locks. Use one process per core.

## After the fixes

275,088 programs ran without a difference: 100,032 each from seeds 1,000,000 and 2,000,000, and 75,024 of the range from 3,000,000,
which no fix had seen. 493 of them were compared with Node.js only in part.

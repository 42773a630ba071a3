# A script step touches few long-lived objects

Version: 0.1.0.

## Problem

A worker holds 15,000 objects and runs each about once a second. At full scale a young collection took 80 ms, nearly all
of it for scanning old objects into which a reference had been stored, and a miss in the L2 cache cost over 200 ns. An
orc's tick stored references into three of its own objects and one of its room.

## Changes

| Before | After |
|---|---|
| A changed number was a new box in the object's slot array | The slot holds a marker, and the number is in a `double[]` that the first change allocates |
| Each turn stored a new delta buffer in the instance | The instances of a release take turns with one buffer |
| Each instance had a hash table of suspended handlers | The first handler is in a ring of 1,024 per release, and the instance stores its index. An entry that is overwritten moves to its owner |
| A small `SortedMap` was searched as a tree; a large one built a full hash index at its first lookup | A flat table that lookups fill. It probes 6 slots and then uses the tree, so colliding keys are harmless |
| Module-level variables were compared after every step | Only once the interpreter has run a function, because compiled code cannot assign them |

Not built: a B+ tree with packed keys. Tree descents for writes were about 15% of the auction house's script time. Staying
inside the GraalJS context between steps (2 to 3%) was rejected, because another thread closes the context.

## Measurements

`ScriptBenchmark`, commits `f683d5f` and `c4ece1d`, as in `script-compiler.md`. The second also has Java versions of six
string methods. The changes were not timed separately.

| | Before | After |
|---|---|---|
| Mix, µs per step | 3.2, 3.2, 3.6 | 2.7, 2.8, 3.1 |
| Mix with cache eviction | 4.1, 4.2, 4.3 | 3.2, 3.6, 3.9 |
| `auction.search` | 13, 15, 18 | 10, 12, 14 |
| Heap per new orc, with the benchmark's host | 1,545 B | 1,478 B |
| Median young pause | 9.9, 10.8, 11.1 ms | 10.6, 11.0, 11.7 ms |

The pause did not improve here, although that was the aim. The benchmark's host stores a reference per object and step
itself, so it cannot show the case in which no card of an object is dirty. The effect of these changes alone on a worker's
pauses is not measured.

## Cost by state size

`StateSizeBenchmark` times 15 small operations on containers of 1,000 and 1,000,000 entries (59 KB and 65 MB of state).
Medians of one run with C1 only, on a 2-vCPU AMD EPYC that also ran tests:

| Operation | Small, µs | Large, µs |
|---|---|---|
| Increment a field | 2.4 | 2.1 |
| `ctx.state = { ...ctx.state }` | 5.1 | 5.2 |
| `push` and `shift` | 6.9 | 3.9 |
| `unshift` and `pop` | 7.2 | 5.2 |
| Delete and add a key of an object | 5.4 | 9.6 |
| `get`, `range` and first key of a map | 8.2 | 14.2 |
| Undo three changes | 27 | 18 |
| `splice` in the middle | 4.8 | 53 |

Reading the code showed that `unshift` moved the whole array; it now keeps space at the front. Replacing the root first
took 68 ms, because the root held a 12 MB string, and a string that enters a new container is logged again.

One cost remains quadratic, by reading and not measured: each step checks all views of its handler for added keys, so a
handler that visits N containers with an `await` for each does N²/2 checks. GraalJS reports no change of a shape.

# Commands that handle all data

`bench data --objects N --stores 1 --workers 2`, with heaps of 2 GiB for the store node and 1 GiB for each worker. States have 100 bytes, and the file has 321 MiB at 2,000,000 objects. Each figure is **one run**
on a shared host of 32 vCPUs with a load average of 60 to 190, where 1 to 2.5 cores were stolen. Other work took the sibling threads, so even reserved cores were slow, and differences under a third mean little.
No run had a violation. [The design](../../decisions/operations/data-at-scale.md) has the reasons.

## 2,000,000 objects on 8 cores

| Seconds | 9d1df9cc | Parallel export, sorted import | And parallel pages | Limit | CPU of the command, store and workers, last measured |
|---|---|---|---|---|---|
| `import` | 85 | 71 | 73 | 0.3 | 64, 68, 64 |
| `audit` | 33 | 24 | **18** | 0.2 | 28, 12, 4 |
| `export` | 53 | 25 | **25** | 0.3 | 59, 14, 4 |
| `backup` | 19 | 16 | | 0.3 | 15, 7, 5 |
| `restore`, and its `cluster up` | 4.5 and 22 | 4.3 and 20 | | 0.3 | 7 and 16 |
| First cut of `backup --follow` | 21 | 25 | | 0.3 | 15, 24, 4 |
| `inspect --at` | 1.4 | 1.6 | | | 2 |
| `deploy` with a migration | 5.2 | 3.7 | | | 2, 1, 6 |

The limit is the time to tokenize the JSON on 8 cores, or to write and sync it. **Every command is 15 to 250 times that.** The export's peak resident size fell from 8.7 to 2.9 or 4.0 GiB, and the audit's from 3.4 to 2.2 GiB,
with the JVM's default heap.

**The export missed its target of 20 s.** In a profile of 1,000,000 objects, 40% of the command's 40 CPU seconds were the JIT compilers', and 34% decoded and formatted states. Its main thread, which has the audit's
table and the output, took 7 s of the 15. The import's profile is flat: workers parse and encode each line twice, because the whole file is checked before anything is written.

## Ten times the objects

Both runs used a draft of commit 4b498626, without parallel pages, the same 24 shared cores, and a heap of 12 GiB for each command.

| | 2,000,000: s | 20,000,000: s | Ratio | Ratio of all processes' CPU | Store's resident MiB | Largest worker's |
|---|---|---|---|---|---|---|
| `import` | 125 | 860 | 6.9 | 10.1 | 1,969, 2,284 | 761, 963 |
| `audit` | 41 | 171 | 4.2 | 6.0 | 1,907, 2,170 | 764, 972 |
| `export` | 67 | 377 | 5.6 | 5.7 | 1,866, 1,983 | 766, 972 |
| `backup` | 28 | 110 | 4.0 | 4.5 | 1,927, 2,057 | 766, 969 |
| `restore` | 7.7 | 19 | 2.5 | 2.7 | | |
| Its `cluster up` | 34 | 115 | 3.4 | 5.2 | | |
| Its `audit` | 28 | 125 | 4.4 | 5.1 | | |

The ratios are below 10 because the JIT's cost is fixed, and because the host's load varied. The store's own CPU time during the import rose 15 times, from 77 to 1,175 s, and was not profiled at that size.
The nodes stayed within their fixed heaps; their resident sizes rose by 6 to 27%. The commands' memory does grow: the import's from 3.0 to 11.3 GiB, the export's from 2.1 to 9.5 GiB and the audit's from 1.6 to 3.0 GiB, all with garbage.

**The large run reached its timeout of 1,900 s** during `backup --follow`, so that, `inspect --at` and `deploy` have no figure at 20,000,000 objects. `deploy --check-all` ran only at 200,000, in 36 s on shared cores.

## A store heap of 400 MiB

This gives 2,000,000 objects the share of memory that 20,000,000 have in 4 GiB. The runs were on shared cores, with a profiler.

| Change | `import` | Store's CPU, s |
|---|---|---|
| None in the store | `OutOfMemoryError` while it reserved the IDs | |
| Changed inactive objects count as unsaved memory | 410 s | 629 |
| Partitioned filter and index blocks | 71 s | 152, of which 78 in lookups |

Sorting the lines by ID was aimed at those lookups, and its own gain was not measured with this heap. With 2 GiB, where the headers fit into the cache, it gains nothing, and costs the command about 10 CPU seconds.
The bound on memory costs the store about half again as much CPU there, because it now writes the reservations and reads them back.

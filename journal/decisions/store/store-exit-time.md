# How long a killed store keeps its sockets

Version: 0.3.0.

**Problem.** Followers start an election when the leader's connections close. At scale 1 the election ended 0.85 s after the kill, and at
scale 0.4 after 0.3 s. Linux frees a process's memory before it closes its files.

`experiments/exit-time` kills a JVM with 512 MiB of data and times the end of its socket. Two runs on 2 shared vCPUs with glibc 2.36 and
`transparent_hugepage=madvise`; the first used direct buffers, and ran beside a build.

| Memory | Default | `glibc.malloc.hugetlb=1` | Also `top_pad` of 64 MiB and `mmap_threshold` of 32 MiB |
|---|---|---|---|
| Native blocks of 8 KiB, as in RocksDB's cache | 197; 71 ms | 190; 79 ms | 38; 13 ms |
| Of 1 MiB, as in its memtables | 192; 69 ms | 154; 92 ms | 29; 12 ms |
| Of 4 MiB | 237; 104 ms | 132; 57 ms | 15; 6 ms |

The heap took 130 and 72 ms, and 14 and 13 ms with `-XX:+UseTransparentHugePages`.

We had expected `hugetlb=1` to suffice. With it alone, none of the small blocks and half of the 4 MiB blocks were in huge pages. Store nodes
get all three tunables.

| Other option | Assessment |
|---|---|
| `arena_max=1` instead of `top_pad` | As quick, 12 to 21 ms, but all threads would share one lock |
| RocksDB's `memtable_huge_page_size` | Needs huge pages that an administrator has reserved. Not tried |
| Stop trimming the native heap | We guessed that trimming would undo the gain. With every 50th block freed, it left 34 of 552 MiB mapped as huge pages, yet the exit took 11 ms against 19. Trimming stays |

Under `bench store`, 1,196 of a leader's 1,245 MiB of anonymous memory were in huge pages.

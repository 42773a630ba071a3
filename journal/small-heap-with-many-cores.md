# A worker with a small heap and many cores exited at its start

**Found by** a model testing the store, which took it for a failure to decline a large object.

**How it showed.** On 32 cores, workers with 128 MiB exited with `OutOfMemoryError` before they were ready. One with 32 processors did so in a cluster without objects.
On 2 cores, such workers declined an object of about 50 MB, as documented.

**Cause.** The default number of executors depended only on the cores, and each executor needs heap.

**Fix.** The default is at most one executor per 32 MiB of heap. The same worker then became ready with four.

**Cost.** Fewer executors below 16 MiB of heap per core, unless `--executors` is given.

**Test.** `WorkerOptionsTest` checks the number. Only a run on real processes shows the start.

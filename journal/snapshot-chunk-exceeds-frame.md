# One chunk of a snapshot had no size limit

**Found by** a model reading the code.

**How it showed.** In the simulator, an object with 6 MiB of keys wrote them in one record. A state may have 96 Mi characters of up to three
bytes each, so such a record can exceed the frame limit of 160 MiB, which fails the executor. It was not run at that size.

**Cause.** `SnapshotWriter` ended a chunk only between two values, and the keys of an object are part of its header.

**Fix.** A chunk ends at most 1 MiB after its requested size, at any byte. Readers already concatenate the chunks.

**Cost.** None in the format. Such a snapshot takes more records.

**Test.** `OutputBudgetTest.snapshotSplitsTheKeysOfOneObjectOverSeveralRecords`.

# A codec derived from record declarations

Version: 0.1.0.

**Problem.** About 80 message and storage types need a compact encoding. A turn record is decoded on three replicas,
600,000 times a second.

| Option | For | Against |
|---|---|---|
| Protocol Buffers | Field numbers allow change; well tested | A native generator in the build; generated classes give no sealed switches, so logic would use them directly or copy them into records |
| SBE | No allocation | Flyweights must be read in order and cannot be kept, but queues and outboxes keep messages |
| Hand-written | Fastest | Two methods per type that can disagree |
| Method handles composed from Java records | The declaration is the schema; one implementation to fuzz | Ours to maintain (about 450 lines); no field numbers |

We chose the last. The options were not timed against each other; the choice rests on the code that each leaves behind.

The method handles later showed in profiles (see commit-pacing.md), and were replaced by one generated class per record.
The format did not change.

Without field numbers, a changed declaration is a changed format, so connections, log entries and checkpoints each carry
a version. Recursive types are unsupported on purpose: no input can then nest deeper than its schema. A length is
checked against the remaining bytes before anything is allocated.

# `import` skipped a feed that the target had used

A model testing the operator's commands published one entry in a new cluster, and then imported an export with a feed of that
topic. The command exited with 0. The unread entries never arrived, and the consumer was told a wrong restore offset and deleted
valid rows.

## Cause

An import skips every object that exists, so that it can be repeated. It could not tell a queue that an earlier run had written
from an unrelated one.

## Fix

The command that writes a feed, service or segment also saves a digest of its state, as a permanent call ID that exports omit. An
import refuses, before it writes anything, a queue that exists without the digest of its line. It checks again once its IDs are
reserved. Merging two feeds was rejected: both sides' consumers have stored offsets.

## Cost

Such a file needs a cluster that has not used its queues. Each imported queue or segment stores one call ID.

## Test

`RepairClusterTest.importRefusesExistingFeedUnlessItsLineCreatedIt`.

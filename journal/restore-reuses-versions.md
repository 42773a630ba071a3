# A restore reused the versions that `requires` checks

**Found by** a model reading the operator's tools.

**How it showed.** A buyer saw a stack of 100 at a version from after the backup. After the restore, one change gave a stack of 2 the same
version, and `requires` accepted it.

**Cause.** Versions continued from the backup.

**Fix.** An object that is loaded after a restore or `node recover` continues above the event number offset. Its log and an export record the
skipped range until the content next changes, and `requires` refuses the versions in it. Counting the restore as a change was rejected: it would refuse
every version that scripts have stored, such as those of listings.

A model testing this fix found that an edited export, or a plain file in a restored cluster, still got the first undone version.
`import` now numbers those above the cluster's offset, and `export` does the same for the holders that it settles.

**Cost.** A new log section in format 4. Versions in a restored world are near 2e15, which is a safe integer but needs 64 bits.

**Limit.** An import keeps the versions, so those of a world that ran on after its export are reused, as [its event numbers](event-numbers-in-exports.md) are.

Without its runtime file, an export starts at version 1 in a cluster that was never restored.

**Tests.** `RestoredVersionTest` and `ImportSessionTest`.

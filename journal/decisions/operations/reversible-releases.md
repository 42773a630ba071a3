# Releases that can be undone

Version: 0.2.0.

A migration that threw for every player passed `--dry-run`. `rollback` was then refused although nothing had migrated,
because the control group knew only the highest `stateVersion` ever activated. The options below were compared on paper;
only the bold ones were built. Nothing was measured on a large world.

## Where a canary is stored

| Option | Verdict |
|---|---|
| In the world settings | An executor learns a release number from messages before its shard's settings arrive, so it would run the canary on all objects |
| One release number with two sets of scripts | Logs, metrics and inspection could not tell them apart |
| **In the immutable release** | The highest number still determines everything. `promote` costs one more release |

The selection runs when an object binds a release, not in each turn. The shard's rule that an object's release never falls
is unchanged, which is why a canary can grow but not shrink. One cost remains: a call from an object outside the canary
counts as awaited by an old handler, so it is not held back for a waiting migration. A canary object that such calls keep
busy without a gap migrates only after `promote`.

## Knowing that no object has migrated

| Option | Verdict |
|---|---|
| Shards count objects per type and version | Work for every record in the sequencer |
| An intermediate release that holds migrations and creations | Exact, but an interrupted rollback leaves the type stopped |
| **Scan headers, activate, scan again** | A header's release gives the version, so only candidates' logs are read. An object that migrates between the scans is blocked with its state intact, and reported |

## Reverse migrations

The functions are in the release that is withdrawn, so its successor names that release per type. Our first design was
only lazy, as forward migrations are. It fails when version 2 is later deployed with another meaning: an inactive object
of the first version 2 would skip the new migration. An export would also hold versions that its scripts cannot import.
Comparing release numbers instead does not work for imports, whose release is 0. So `rollback` activates every migrated
object, and the next change of that version first does so again and is refused while any remains.

## The check

It reads live objects through a new shard request, because a consistent cut forces a checkpoint and the check needs no
consistency between objects. Suspended handlers are cancelled in the copy, so no older release is compiled. The sample's
seed is constant: otherwise repeating a refused deployment could pass it. `rollback` and `dev` do not check removals,
because undoing the addition of a type is their normal use.

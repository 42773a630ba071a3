# Three failed checks after the sequencer's rewrite

Version: 0.3.0.

One was a defect of the store, and two were defects of the checks.

## A deposed leader stopped its node

`chaos --seed 7100 --shards 1`, on 8 vCPUs, was the one failure in 30 new seeds. A leader that was being isolated stopped with "did not propose
the committed entry". Followers now parse entries ahead, and that path assumed that an entry without a closure never reaches a leader. We
infer from the log that JRaft cleared the closures when it stepped down, before the state machine had applied the last committed entries.
0.2.0 had no such assumption. The entry is now compared with the oldest proposal, as before, and the simulator sends every second entry
through that path. The race is rare, so a passing rerun of the seed proves little. After the fix, that seed, seed 606 and 19 new ones passed.

## 32 wrong replies to `look` during a burst

A client abandons a query after 3 s in a burst, and sends its next command. The benchmark still checked the late reply against the player's
position when that reply arrived, although a `walk` or `go` could have run on either side of the query. That needs replies that take longer than 3 s, and this
run was already 30 s behind. The final state was right. The log lacks the model's values, so the 32 cases are explained by reading the code, not one by one.

`LocationHistory` now allows the position at the query's start, and the target of each command that was sent before the reply. For a query
that was not abandoned, this is the old check. A later burst, with a p99 of 5 s, had no violation.
A review by a non-author then tightened it: `getStatus` may differ only in items that those commands name.

## An answer from an isolated worker

Simulator seed 700712, the one failure in 3,000. A worker forwarded a call at 9.24 s, was paused at 9.42 s and isolated at 9.56 s. The client resent
the call at 9.69 s. When the worker resumed, the committed reply was in its socket, and answered both attempts. No turn ran. `LeaseChecker` now exempts an
attempt that joins an unanswered one from before the isolation, in the first 2 s only. After the same review, queries and missing responses are never exempt.

Of 2,000 further seeds, none violated a promise. Seed 710886 failed coverage, because none of its 54 crafts succeeded.
Its history shows that each refusal was right. The workload picks an ingredient among the last six IDs, including the products of earlier crafts,
without knowing whether those succeeded, so refusals compound:

| Crafts | Ingredient | Result |
|---|---|---|
| 39 | The product of a refused craft, which never existed | 37 `not_found`; 2 have no final entry under their token |
| 4 | Already consumed, or not yet created | `not_found` |
| 5 | Moved, sold or consumed during the craft's sleep | `not_holder` |
| 5 | Used or being consumed meanwhile | 3 `version_changed`, 2 `busy` |
| 1 | Available, but the craft was one of the fifth that are meant to fail | `bad_recipe` |

So the check is right that this run proves nothing about a successful craft, and the product is not at fault. The seed still fails. An extra craft after the
faults would make it pass, but would also hide a defect that lets no craft succeed during them.

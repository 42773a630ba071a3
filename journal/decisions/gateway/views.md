# Views

Version: 0.5.0.

**Problem.** A studio trial kept a character sheet current with a script library that compared the view with a copy in the state after
each handler. It went stale after `object edit`, missed changes between two awaits, and took a guild of 500 from 8,100 to 201 calls/s,
because each call paid for the whole view. Figures are in [the measurements](../../measurements/0.5.0/views.md).

## Choices

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Options | Choice |
|---|---|---|
| Transport | Long polls as unlogged queries, which need no store code; or a push path | Push. A parked poll would count as a waiting call in the admission limit, the call budget and the leader's queues, and a view that reads the caller would need 500 polls per update |
| How a watch reaches each new owner | A hook in grants, reattachments and handoffs; or one permanent input in the object's queue | The input. The queue already finds an owner and delivers again, so the new handoff needed no line for views. The cost: a failover ranks a watched object with those that have waiting calls |
| Who keeps the value | Each gateway, for its slow and new clients; or only the owner | The owner. A gateway forwards bytes, and cancels and repeats the watch of a slow client. Access rules then run in one place, under the object's own release |
| What a view has read | A new tracker; or the `ReadRecorder` that handler snapshots use | The recorder, whose hooks every accessor already has. Ledger reads are repeated and compared |
| When to compare reads with changes | At each commit, by an index; or once per round | Per round. With 500 readers of one object, an index would visit 500 evaluations per commit. An unwatched object pays one null check per commit |
| Patches | Translate each delta into paths; or compare immutable copies that the deltas invalidate | Copies. Deltas name nodes, not paths, and merged versions, moved subtrees and computed results would each need their own code. A changed container costs its width: 0.8 ms for 10,000 keys |
| Views that read the caller | One patch each; or share by equal results | Share. The usual view checks membership and returns the same state for everyone. A result keeps state as references, so equal results are found without reading the state |
| Arrays | Myers' algorithm; or a greedy alignment | Greedy, in linear time, with a replacement of the container if that is shorter. Myers takes quadratic time on a reversed or rewritten array |
| Patch format | A compact one; or RFC 6902 | The standard, at about 60 bytes per operation. Signals will need a binary form anyway |
| A missing object | Wait for it, as a subscription does; or `not_found`, as a query does | `not_found`. Waiting would keep IDs of a player's choice active |
| A hot swap that changes the value | Raise the version; or repeat it | First repeated, because a watcher would otherwise change the versions that others see. [Now raised](../../bugs/0.5.0/volatile.md#a-hot-swap-changed-a-views-value-at-the-same-version), whoever uses the object first |

The recorder and the cost of a changed container have since been [replaced](view-cost.md).

## What the first version got wrong

- **It paced by wall time with a burst of 50 ms.** On a loaded machine, one descheduled or cold round paused a view of 10 members for 250 ms:
  p99 from call to patch was 152 to 200 ms, beside 12 to 16 ms for the call. The cost now has a burst of 1 s, and the number of rounds has its own bucket.
- **It went through all watches in passes.** One player's 256 costly watches would have delayed everyone by 20 times their cost. Subjects now take turns.
- **Copies of returned state were not counted,** and stayed until the last watch ended. They are now weakly held, and count toward the limit.

A stale, detached container can share children with an attached one, so a child's change does not reach it through parent links. The journal therefore also
evicts the copy of each node that becomes stale; `ViewPropertyTest` has the case.

## Checks

`MutationTest` plants four defects, and `VIEWS` finds each within its 60 seeds: an update before its commit, a shared evaluation that read the caller, a patch that
skips a slow client, and watches that a new owner does not get. The leader's confirmation before a first value has no planted defect.

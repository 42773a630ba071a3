# A payment was undone and its refund saved

Found by a model testing scripts.

## Symptom

`try { burn(30); await ctx.call(badId) } catch (e) { mint(30); await x; throw e }` gave 30 gold per failed call. So did
`try { await a; burn(30); refuse() } catch (e) { mint(30); throw e }`, also with a refund by message. A counter that a `finally` decrements went below 0.

## Cause

The rerun skips the failed code, and keeps what the cleanups do. They were compared only with their own first run, in which they had refunded the same amount.

## Options

| Option | Counterexample |
|---|---|
| Save such a turn whole | The refused call keeps its other mints |
| Withhold each cleanup change of a location that the failed code changed | `status = "idle"`, and the refund of an earlier payment after an undone prize |
| Compare net changes | A prize of 50 hides a payment of 30 |
| Withhold the undone amount from the first refund | `if (isPaid) mint(30); mint(30)` refunds only the earlier payment in the rerun |
| **Sum increases and decreases separately; allow what the first run's cleanups did beyond reversing undone changes, and withhold the reversal** | An equal, earlier payment; see the cost |

## Fix

`ChangeTracker` sums a step's changes by location, direction and kind of code. To know the kind, each `catch` and `finally` now reports its entry and exit, also in a
synchronous function, and a job inherits the running cleanup through its async context. The rerun's input holds the first run's sums. What the rerun does not repeat outside
cleanups is what was undone. `CompensationFilter` withholds its reversal, in that turn and in those that continue the cleanups.

- A cleanup that writes the same value in both runs is an assignment, and is saved.
- A copy that replaces a container counts as that container, so reducers work as property writes do.
- If the cleanups reverse all that was undone, the result is that of Node.js, and there is no dead letter. Otherwise a player could cause one with each bad argument.
- A message cannot be compared with a payment. It is withheld if it names the undone amount, and otherwise saved and reported, because withholding an `unlock` would keep a lock.
- The opposite case is reported too: a cleanup's change that only the undone run made. That includes a turn that is undone whole.

The rules follow from the logged input, not from a version of the handler. A rerun of format 3 has no sums, so it replays unfiltered, as it ran, and
the same handler's next failure gets the new rules.

## Cost

- If an earlier turn paid as much as the failed one and the cleanup refunds once, that refund is withheld although it may be due.
- A turn that debits, refuses and then calls `unlock` or increments a counter in its cleanup leaves a dead letter.
- Each resumed turn tracks its writes in a hash map, and each entered cleanup allocates a context. The time was not measured.
- The compiler has more local variables, so `LocalsChecksum.VERSION` is 3. Reruns and cancellations are larger in the log.

## Tests

`RefundTest` runs each case with a balance, a property, an added key and a replaced container.

The reference of `DifferentialFuzzer` copies the product's rule, so it could not find this. `ConservationFuzzer` knows no rule: a program that conserves gold as plain
JavaScript must conserve it here, or have dead letters that list at least the difference. It found gaps in the first versions of the fix: a refund to another account than the
one that paid, a due refund that a second failure of the same handler lost, and amounts that no letter listed because the handler already had one.

A model testing the fix found that it saw only the length of an array. `stacks[0] -= 30; pot += 30` had half of its reversal withheld, which created gold where 0.3.0 had not.
Numbers in arrays are now amounts too. For values that are no amounts, such as texts and new records, a location that both the failed code and a cleanup wrote is reported if the two runs leave different values.

A text is now withheld if the undoing has already given it the value with which the first run ended. That is compared before the first run continues with invented responses, which also ends a needless
dead letter for `finally { status = "closing"; await x; status = "idle" }`. The other forms stay saved and reported. After an `await`, a different text can come from the real response.
`push({ amount: 30 })` after an undone `push({ amount: -30 })` is the same sequence of writes as two log entries, of which the cleanup's must be saved, and likewise for a new record.

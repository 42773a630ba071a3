# Making `canReceive` a strict check

Version: 0.1.0.

## Problem

`canReceive: (ctx) => ctx.inventory.size < capacity` is the example world's bag. Two concurrent exchanges could both pass
it, and the manual said so. Looking for the whole kind found three more ways to pass such a check:

- Two legs of one exchange each saw the inventory before both.
- `size` omits reserved items, so a full bag accepted an item while another was about to leave, and that move then aborted.
- A count in `ctx.state`, kept by `onGiven` or `onReceived`, was read before the concurrent exchanges had changed it.

## Options

| Option | Result |
|---|---|
| Show the hook the worst case: arriving and leaving items all present | No waiting, but wrong for counts in state and for rules such as "arrows only with a bow". Not built |
| One exchange at a time on every object with a hook | Exact, but slows a hook that looks only at the leg. Not built |
| **One at a time if the hook read custody, or the type has `onGiven` or `onReceived`** | Chosen. The conflict uses the existing wait-die rule |

Within one exchange, each leg is applied provisionally before the next is asked, and all are rolled back. Gives come
first, so a full bag can now swap an item. `ctx.state` did not follow at first, because `onReceived` may send
messages and runs only after the decision. It [does now](../../reviews/caveat-review.md#a-capacity-counted-in-state).

## The retry herd

Wait-die tells every loser to retry when the winner ends. With one winner per round, n deliveries need on the order of n²
attempts. An object with such a hook therefore wakes only its oldest loser, and the others wait behind that one. The
loser's initiator always answers `Retried`, because its new plan may not involve the object at all.

| 200 concurrent deliveries into one holder, in the test's simulated channels | Messages |
|---|---|
| Capacity 1 | 1,457 |
| Capacity 200 | 2,198 |
| Capacity 200, waking every loser | Unknown: the test run was stopped after 20 s |

Other conflicts still wake all losers: after a race for one item they are all refused, and that is faster in parallel.
The latency of contended hooks on a real cluster is not measured.

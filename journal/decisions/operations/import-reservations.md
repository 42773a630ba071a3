# Keeping calls from creating the objects of an import

Version: 0.1.0.

## Problem

Objects are virtual. A call that arrived during an import created its object through `init`, the object's line was then
skipped, and a holder created that way did not list its imported items. The first version paused ticks, held timers and
told operators to keep players away. That left client calls, messages and `ctx.create`, and it stopped the ticks of a
live world, with a marker file to tell its own pause from an operator's.

## Options

| Option | Why not, or at what price |
|---|---|
| Overwrite an object that was created during the import | Loses an acknowledged call |
| A world setting "create nothing" until the import completes | A killed command stops all creation until someone notices. It also needs a name for each import, so that a second file does not end the first one's setting |
| Reserve each ID of the file in its shard | Exact, and needs no name. But the IDs are known only after the checking pass, which is about half of the command's time |
| **Reservations, and an expiring "create nothing" until they are made** | Chosen. One more header write per object |

Only the last was built. A reservation is a flag in the object's header. Setting it revokes any lease, and the state
machine grants none while it is set, so it holds across elections and restarts. Inputs wait in the ordinary queue and run
on the imported object. The expiring phase is a placement policy: the command renews it every second, it ends 6 s after
the last renewal, and it goes through the log only so that a new leader knows it. If it lapses and a call creates an object
before the reservation, that object counts as one that existed before the import: it is reported, and gets its items.

An absent object can have an owner, for example while a tick keeps querying it. Withholding new leases alone would have
missed that, so the phase starts by revoking those. `ImportTest` begins with this case.

`import --cancel` keeps the reservation of a holder whose items were written. Releasing it would bring back the original
fault.

The price is that a live world creates no object while a file is read and checked. Calls that would create one wait, and
get `unavailable` if the check outlasts their timeout. The cost of the reservation pass was not measured by itself.

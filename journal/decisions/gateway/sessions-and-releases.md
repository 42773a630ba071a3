# Sessions and subscriptions across releases

Version: 0.3.0.

## Problem

The gateway decided access, sessions and `canSubscribe` from the active release, and assumed that the object ran it. An object
whose migration waits runs an earlier one, so a player could call old code under new rules and mint 1,000,000 gold. Hooks
were also paired by their starts only, and a new member could replay a guild's earlier chat. Only the chosen options were built.

## Access

The worker checks `playerAccess` of the type that it runs. The gateway's check stays, so a release that closes a method does so at
once, and a denied call activates nothing. For subscriptions, the gateway asks the object only if the type has `canSubscribe` or
can have a waiting migration: its `stateVersion` is above 1, or has fallen. That costs one read per player subscription to
such a type, and activates the object.

| When to repeat `canSubscribe` | Assessment |
|---|---|
| When the gateway learns of a release | Not enough: the object may switch before that, or an hour later |
| On a hidden event that a migration emits | Uses an event number, and misses releases without a migration |
| On an event stamped with a release that has not allowed the player | Chosen. Only types with the hook stamp their events |

The first option remains as a supplement, to end a quiet subscription promptly. Its errors are ignored, since the stamp is what
protects the events. Otherwise each deployment would end the subscriptions to quarantined or overloaded objects.

## Earlier events

The runtime cannot see when a script's state makes a player a member, only when `canSubscribe` first says so.

| Option | Assessment |
|---|---|
| No replay unless the hook allows it | Every reconnect of a member loses chat, or the script opts in and has the leak again |
| A signed position that the client presents | Changes three clients and `Last-Event-ID`, and a revocation cannot withdraw it |
| Admissions in the memory of the worker or leader | Lost in a failover, which is when clients resume |
| A durable timer per admitted player | Chosen: one record per first subscription, with expiry, snapshots and export for free. It raises the object's version |

## Order of hooks

Holding an attachment in the mailbox would also hold that gateway's later messages, and use the shard's delivery window for
as long as a service is down. So the object refuses it while a hook runs, and the gateway retries after 20 ms to 1 s.

A session's end cannot wait as a due timer, because that would block the later timers, on which the hook may depend. Starting it
after the hook's last step fails if the worker dies between the two, since nothing would activate the object. So the timer is set
again, after 1/32 of the hook's age.

A session that began without `onConnect` is stored as pending, and begins before any other input once the object binds a release
with the hook. Refusing it instead would have left calls without a session for up to 32 s after the migration.

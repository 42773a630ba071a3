# Call ID spellings, players' errors and tokens

Version: 0.2.0.

## One call ID, three spellings

A UUID ran once bare, once quoted and once in upper case. The gateway now normalizes it. Format version 1 saved the literal text,
and a key such as `"order-1"` is kept for good, so a retry after the upgrade must still find it. A migration would have to rewrite
tables, Raft logs, backups and exports, and choose between two saved replies. Instead, an ID that normalization changes is first
looked up as spelled. That costs such calls one more round trip, and others nothing. Three IDs saved by a 65e9703 cluster, which was
then killed, returned their saved replies on this version.

## What a player sees of an error

Only `script_error` was redacted, so a refused exchange showed a hook's stack trace or the giver's balance. Correcting each message
would leave the next one to chance, and the saved replies as they are. `PlayerReplies` therefore replaces the text of every failure
that a worker wrote. It keeps `details` only if the message equals the reason, as it does for `refuse` and never for the runtime.
A flag in the reply would be clearer, but old saved replies and suspended handlers do not have one.

Rereading the caveats found two more leaks. Events were sent for up to 4 s after a token had lost its key. And the IDs that a
gateway assigned were predictable, which with the method and arguments is enough for a player to look up the reply to a service's
call on its behalf. Neither was reproduced before the fix.

## Tokens sent to a killed worker's port

Filtering URLs by live process has a race, and needs a hook in every client. The demo and `chaos` instead keep each worker's port
bound without listening, and share it with the worker through `SO_REUSEPORT`, which Linux permits only within one user.

## Identity providers

Nimbus caches and rate-limits the key fetches, but it blocks. Answering `unavailable` during a fetch would fail the first request
after every rotation, so a provider's new token is verified on a virtual thread while its connection waits. A provider is stored as a
token key, so listing, removal and the closing of its connections needed no new code.

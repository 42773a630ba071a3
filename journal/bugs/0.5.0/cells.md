# Bugs of gateways and of shards that did not fail alone

## A cut-off gateway answered a resend

A fault run saw `ok` from a gateway that had been unable to send for 1.9 s. The resend had joined an earlier attempt, whose reply still arrived on the other direction of the connection.
The result was right, but P5 promises `unavailable`. A resend that could never have been forwarded now becomes a call of its own, and gets the saved reply once the link is confirmed.

## One shard's outage stopped the ticks of another

With 6,000 objects that sent every second message to a shard without a majority, the healthy shard ran 0 of 3,000 ticks a second. An outbox counted as congested from its first stored byte.

| Rule | Assessment |
|---|---|
| Stop senders only at the disk budget | A slow receiver would build a backlog of minutes |
| Stop them only while the link is up | A silent leader keeps its link for seconds, and the backlog would stop everyone as soon as the outage ended |
| Exempt a target that acknowledges nothing; afterwards require its backlog to shrink | Chosen |

The same run now has 2,992 ticks a second, and no command over 0.42 s, on a contended machine.

## One shard's outage ended the sessions of other shards

A gateway thread keeps its sessions in one object on a random shard. While that shard was down, no session could start, for 10 s at a time, and the next object could be on the same shard.
It now chooses a reachable shard, and moves after 3 s.

## A command stayed rejected after its messages had drained

Link renewals changed every simulated trace, and an overload test failed. My first guess was that the test was wrong: without my change it failed with 8 of 30 seeds, depending on the order of its first two calls.
Fixing that order made it pass, but only hid the case. `LateChains` kept a root stopped for a fixed 5 s after its last message of under 8 hops. It now resumes the root once a whole round of
the queue has had none. The unchanged test passes with 40 of 40 seeds.

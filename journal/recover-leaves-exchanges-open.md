# After `node recover`, exchanges kept reservations and quarantined their objects

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** One of two shards went back a fraction of a second while twelve objects exchanged. Four were quarantined with "has no
open exchange with sequence 7".

**Cause.** The protocol relies on every step arriving once. An answer to a lost exchange was an internal error, or counted for a new exchange
with the same sequence number. Nothing ended a reservation or lock whose initiator had lost the exchange.

**Fix.** `ExchangeRecovery` runs once in each object with open exchanges, when its shard's event number offset has risen.

- Sequence numbers continue at that offset, and undecided exchanges restart under a skipped attempt number. Stale answers are ignored.
- A participant asks the initiator about each reservation, also one that arrives late. The answer ends it, or repeats a lost settlement.
- An initiator asks again for the result of a creation.
- An initiator asks every participant of a decided exchange to acknowledge again. From then on it tracks who has answered, because an acknowledgement can arrive twice.
  A participant that has still to settle answers when it does. Without this, the simulator left handlers waiting forever for a lost acknowledgement.
- A giver that has lost its reservation gives only what it still has.

Each answer follows its sender's earlier steps, so it changes nothing after a restore. Aborting the open exchanges was rejected, because it would fail
handlers that have lost nothing.

**Cost.** Three changes and four messages are new in format 4. After a restore or recovery, exchange IDs end in 16 digits.

**Limit.** A participant that has lost both its reservation and its settlement cannot be told from one that has settled. The exchange resolves without its share, which is part of the accepted loss.

**Test.** `RecoveredExchangeTest`.

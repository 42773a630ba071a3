# A reload quarantined an object with contended exchanges

**Found by** a model checking the history of a load with moves and faults.

**How it showed.** After a move, a shop whose sales changed each other's plans was quarantined with "has no open exchange with sequence N".

**Cause.** A snapshot replaces its record's other changes, including the end of an exchange. While it is unfinished, a load also reads the earlier log.
`Reset` then removed that exchange, but not its entry in the index of exchanges with priority. That index was new in 0.4.0.

**Fix.** `Reset` clears the index. By reading, it already cleared the other indexes, directly or by ending the reservations. No cost.

**Test.** `ExchangeStateTest`.

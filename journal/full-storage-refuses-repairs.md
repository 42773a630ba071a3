# A full message storage refused repairs and acknowledgements

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** While a shard's stored messages exceeded their limit, `object edit`, the cancellation of a handler and a feed consumer's
calls got `overloaded`. Service responses and the renewal of sessions take the same path.

**Cause.** The shard took every write for the start of a chain.

**Fix.** The gateway marks operators' repairs and the calls of runtime objects, other than a new connection, and the shard admits those.

**Cost.** One byte per call between a gateway and a shard. Handlers that service responses resume can add messages, as after any response.

**Test.** `BacklogTest.fullMessageStorageAdmitsWritesThatBeginNoChain`.

# After `node recover`, a call got another call's response

**Found by** a model testing the core.

**How it showed.** A shop's shard lost the turn that had asked a bank on another shard for Ann's statement. The shop's next call, for Bob's, got Ann's.

**Cause.** A response names a handler by a counter of its object, which went back with the log.

**Fix.** New handler IDs start at the shard's event number offset, which every recovery raises to the time in microseconds.

A handler that survives, and loses only its later steps, repeats them under its own ID, and still got the response to a lost call. Its first step under a higher
offset now logs that offset as the generation of its further operations. A call carries its generation, and a response with another one is dropped.

**Cost.** After a restore or recovery, a handler ID takes 8 bytes in logs and messages. A handler that outlives it adds as many to each call.

**Tests.** `AcceptedDataLossTest.newHandlerDoesNotGetTheResponseToALostOne` and `survivingHandlerDoesNotGetTheResponseToItsLostStep`.

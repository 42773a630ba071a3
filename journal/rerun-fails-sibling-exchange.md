# A rerun of one branch failed another branch's exchange

**Found by** a model checking histories.

**How it showed.** Two branches of a handler resumed in one turn. The first began an exchange, and the second needed a rerun. The exchange was
rejected with "The handler that began the exchange has ended", although the handler went on and replied.

**Cause.** The plan ran while the rerun was deferred to the next activation, and a deferred step counted as the handler's end.

**Fix.** An exchange is postponed to a later turn while its object has a deferred step. That costs one message.

**Test.** `SiblingExchangeTest`.

# The C# client merged IDs with unpaired surrogates

Found by a model testing clients and connectors. Of three calls whose IDs ended in different high surrogates, two succeeded
without running.

**Cause.** The UTF-8 encoder replaced each surrogate with U+FFFD.

**Fix.** Object IDs, methods, call IDs and callers are checked with the strict encoder, as arguments were.

**Cost.** None.

**Test.** `ClientTest.RefusesUnpairedSurrogatesInIds`.

# A Java service's `Error` was delivered again and again

Found by a model testing clients and connectors. A handler that threw `AssertionError` ran four times, and the script got a
timeout instead of `script_error`.

**Cause.** The client caught only `Exception`, so the claim expired.

**Fix.** It catches `Throwable` around handlers, around the claim loop and around `onError`.

**Cost.** None.

**Test.** `RetryTest.respondsIfHandlerThrowsAnError`.

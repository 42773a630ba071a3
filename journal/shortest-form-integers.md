# Some integers above 2^53 were accepted and rounded

**Found by** a model testing clients.

**Symptom.** Of 100 consecutive 17-digit IDs sent over HTTP, 89 were refused and 11 accepted. Five of those were stored as a neighboring integer, such as 76561197960287900 as 76561197960287904.

**Cause.** The gateway accepts a double's exact value and its shortest form, because `JSON.stringify` writes the latter.

**Fix.** The Java and C# libraries know that they send an integer, and refuse an inexact one with `invalid_request` before sending it. In C#, that covers `long`, `ulong` and `decimal`.

**Open.** Over plain HTTP or WebSocket, a JavaScript client that sends the double and a client that sends the 64-bit integer send the same bytes.
Refusing them would break JavaScript programs that send large amounts.

**Cost.** Java parses arguments again if they have a run of 16 digits.

**Tests.** `RetryTest.refusesIntegerThatDoubleCannotHold`, `ClientTest.ReportsTypedErrors`. `LargeIntegerTest` is expected to fail.

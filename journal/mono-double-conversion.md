# Mono changed the last digit of some doubles

**Found by** a model testing clients.

**Symptom.** One of 3,000 doubles changed in a round trip through the C# client.

**Cause.** Mono 6.8 converts inexactly, also without the client or Json.NET. Of 200,000 values, `double.Parse` was wrong for 72, and the format `R` for 30.

**Fix.** The client corrects the result of `double.Parse` by exact comparisons with the neighboring doubles (`DoubleParser`). It also parses the text that it is about to send, and
writes 17 digits if that denotes another double. Always writing 17 digits would make arguments that fit today exceed the size limit.
66,254 values, among them every power of two and its predecessor, were parsed as by Node.js.
The first version used `BigInteger`, so `mcs` commands without `-reference:System.Numerics` failed.

**Cost.** About 13 µs per double on a loaded machine, half of them with exponents from the whole range.

**Test.** `PreservesDoubles` in `ClientTest.cs`, which is compiled with Json.NET as its only reference.

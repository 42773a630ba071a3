# Mono changed the last digit of some doubles

**Found by** a model testing clients.

**Symptom.** One of 3,000 doubles changed in a round trip through the C# client.

**Cause.** Mono 6.8 converts inexactly, also without the client or Json.NET. Of 200,000 values, `double.Parse` was wrong for 72, and the format `R` for 30.

**Fix.** The client rounds each received fraction itself, with `BigInteger` (`DoubleParser`). It also parses the text that it is about to send, and
writes 17 digits if that denotes another double. Always writing 17 digits would make arguments that fit today exceed the size limit.
94,000 values, among them every power of two and its predecessor, agreed with Node.js in both directions.

**Cost.** A division of large integers for each double, which was not timed. `mcs` needs `-reference:System.Numerics`.

**Test.** `PreservesDoubles` in `ClientTest.cs`.

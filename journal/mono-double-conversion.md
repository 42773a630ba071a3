# Mono changes the last digit of some doubles

**Found by** a model testing clients.

**Symptom.** One of 3,000 doubles changed in a round trip through the C# client.

**Cause.** Mono 6.8 converts inexactly, also without the client or Json.NET. Of 200,000 values, `double.Parse` was wrong for 72, and the format `R` for 30.

**Fix.** None. The format `G17` wrote all 200,000 correctly, but does not correct the parser, and writes 0.1 with 17 digits, so arguments
that fit today would exceed the size limit. A complete fix needs a decimal parser of its own in the client.

**Cost.** None.

**Test.** `ClientsClusterTest.csharpClientPreservesDoubles` is expected to fail.

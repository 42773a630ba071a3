# The Java library could not convert a large integer to `long`

**Found by** a model testing clients.

**Symptom.** The server accepted 175928847299117056, which a double holds exactly, but `convertTo(Long.class)` threw for the same value in a result.

**Cause.** The server writes an integer above 2^53 with an exponent, and the library converts no floating-point token to an integer type.

**Fix.** The library reads such a number as a `long` if it fits, in results, events and queue entries.

**Cost.** In an untyped map, such a value is a `Long` like smaller integers, and no longer a `Double`.

**Test.** `RetryTest.convertsExactIntegerAboveSafeRangeToLong`.

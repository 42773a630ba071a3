# A large integer of a decimal type was rounded

**Found by** a model testing clients.

**Symptom.** The C# `decimal` 9007199254740993 arrived as 9007199254740992. A Java `BigDecimal` with a scale had the same defect.

**Cause.** It was written with a fraction or exponent, and the server checks only integer literals.

**Fix.** Both libraries write an integral decimal as an integer literal. C# also reports a `ulong` that Json.NET cannot convert as `invalid_request`.

**Cost.** None.

**Test.** `ClientTest.ReportsTypedErrors` and `RetryTest.sendsIntegralDecimalAsInteger`.

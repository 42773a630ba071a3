# The C# client merged keys with unpaired surrogates

**Found by** a model testing clients.

**Symptom.** A result with the keys U+D800 and U+D801 arrived with one key, U+FFFD. Strings changed likewise.

**Cause.** Json.NET's reader replaces an escaped unpaired surrogate.

**Fix.** In a message that may have an escaped surrogate, `MessageReader` takes each string from its source text.

**Cost.** One more scan of each message.

**Test.** `ClientTest.PreservesValuesAndReportsRevocation`.

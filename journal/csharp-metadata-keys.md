# `ConvertTo<T>()` dropped keys that begin with `$`

Found by a model testing clients and connectors. A map whose first key was `$id` or `$type` lost that entry, and `$ref` threw.

**Cause.** Json.NET reads those keys as metadata by default.

**Fix.** The conversion ignores metadata.

**Cost.** A program that used `TypeNameHandling` must call `Result.ToObject<T>()`.

**Test.** `ClientTest.ConvertsKeysThatResembleMetadata`.

# `inspect` of a large state failed its executor

**Found by** a model testing the operator's tools.

**How it showed.** A state of 28 MiB had 168 MiB as JSON. `inspect` got `unavailable`, and all objects of that executor failed over.

**Cause.** The reply had the whole state, and the transport throws above its frame limit.

**Fix.** The JSON writer stops at 32 MiB, and the reply then has `stateOmittedReason` instead of `state`. It still has the version and the
custody, which `object edit` and `import` need. Long lists are [truncated](inspect-of-long-lists.md).

**Cost.** A larger state can be read only with `export` or with queries.

**Test.** `OutputBudgetTest.inspectionOmitsAStateWhoseJsonIsTooLarge`.

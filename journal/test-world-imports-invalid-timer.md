# `importObjects` accepted a timer that `import` refuses

**Found by** a model checking histories.

**Symptom.** A test world imported a line whose timer named a method that the type lacks. `leasehold import` refused the same line.

**Cause.** Only `Importer` read that result of the line's check.

**Fix.** Both imports call one check.

**Cost.** A test that imports such a line now fails, also if the line is from an export.

**Test.** `InMemoryImportTest`.

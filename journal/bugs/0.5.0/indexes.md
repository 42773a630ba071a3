# Bugs in indexes and bulk sends

None was released. An independent check found the first four.

| Symptom | Cause | Fix |
|---|---|---|
| Finds returned keys of the previous release indefinitely | The index's ID missed values behind `globalThis`, class fields, a `WeakMap`, a subarray or a boxed number | A value that cannot be described makes the ID cover the whole release |
| All finds of a type failed during a canary | Two releases declared different indexes, and neither could become complete | Such a canary is refused |
| One sleeping handler made all finds fail after a change of `stateVersion` | Its migration waited, so the object had no key under the new ID | It keeps the key of its old state while the function is the same |
| Keys with lone surrogates were not preserved | UTF-8 cannot encode them | The key's encoding covers every UTF-16 unit |
| An object stayed out of an index after an edit, or a migration that changed nothing | The marker for a key that could not be computed outlived its cause | Both compute the keys again |
| A job with `ratePerSecond` could stall after a jump of the clock | It waited for the next page's time on a clock that had fallen | A wait of over 2 s ends. Found by reading, without a test |
| Services could not call a job's `getProgress` | The runtime's types were closed to them | The job's methods are open to services |

`IndexTest`, `IndexKeyTest` and `BulkSendTest` have the other cases.

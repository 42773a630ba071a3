# Only one of several unhandled rejections was reported

**Found by** a model testing scripts. Five calls that a sleeping handler had not awaited were refused, and its dead letter named only the last.

**Cause.** Each rejection overwrote one field of the step. Three similar paths lost them too: after the reply only the first of a turn was
reported, and a handler without a `finally` reported none if it was cancelled or its turn was aborted.

**Fix.** The failures of a step are combined into one dead letter, with their details. A handler with such rejections gets the same last step
as one with an open `finally`.

**Cost.** An aborted turn of such a handler reloads its object. Past 1 MiB, the letter only counts the further errors.

A handler that was cancelled in quarantine still reported none, because only a replay found them. A turn that changes them now logs their messages, up to 2,048 characters and without
details, since reading those could run script code that a replay would not repeat. Turns that 0.3.0 logged have none.

**Test.** `UnhandledRejectionsTest`.

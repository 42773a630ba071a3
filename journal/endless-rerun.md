# A turn ran again for ever

Found by a model testing scripts.

**Symptom.** A handler read 1,000 containers with an `await` each, and refused inside a `try` whose `finally` awaits. Its object reloaded without end and
answered nothing, also after a restart.

**Cause.** After 200,000 scanned views the change stamp reports a change in every segment. The rerun unwound from the first such segment, found it changed
again, and asked for the same rerun.

**Fix.** A segment that unwinds is never a reason for a rerun, so each rerun adds a segment or a `try`. A turn also gets at most 100 reruns; then the runtime
ends its handler with an error that names the limit.

**Cost.** A turn in which more than 100 branches fail and await in a cleanup now ends its handler. It took one reload for each before.

**Tests.** `RerunTest.refusesAfterReadingManyContainers` and `endsHandlerAfterTooManyReruns`.

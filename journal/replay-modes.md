# An upgrade failed a handler that had stored an error's text

**Found by** a model testing upgrades. On 0.1.0 a handler stored the message of a failed destructuring, paid and awaited a shop. After
the upgrade its replay diverged, so it ended without its `finally`.

**Cause.** 0.1.0 had compiled the function, and the legacy realm only interpreted. The two word some messages and stacks differently. The
same happened between workers with different `leasehold.script.compiler` settings, and to a handler of 0.2.0 that had seen `typeof URL`.

| Option | Assessment |
|---|---|
| Always compile in the legacy realm | Fails a handler that 0.3.0 has continued in the interpreter |
| Accept differences in strings | A message may be in a call's arguments, of which the log has only a hash. It would also hide real divergence |
| **Repeat the replay in the other modes in which the handler can have run** | Chosen. The comparison stays exact |

A step with a checksum names its mode, so it gets no further attempt. The handler continues in the mode that matched, so its later steps agree.

**Cost.** A divergence repeats the object's replay up to twice, and loads the release once in each further mode.

**Tests.** `ErrorTextReplayTest`, with a log that 0.1.0 wrote.

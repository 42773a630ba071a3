# A replaced or cancelled timer counted as growth

**Found by** a model checking histories.

**Symptom.** At its memory limit, an object could not replace a timer with an equal or smaller one, or cancel one and use the space. Such turns failed with "cannot grow". The simulator showed the same at the 32 MiB limit of timers.

**Cause.** The check added every timer that a turn set, and subtracted none.

**Fix.** It compares each changed timer at the end of the turn with the stored one. Withheld effects do not count.

**Cost.** A small list and map in each turn that changes a timer.

**Test.** `TimerLimitTest`.

# The console called twice on a double click, and showed running workers as down

Found by a model testing the pages. With the first response between the clicks, a method ran twice. While the only store node was
down, every worker was "down".

**Cause.** The button was disabled only during a call. The status of nodes comes from the control group, and the page ignored that
it had not answered.

**Fix.** A form ignores the later clicks of a double click. Without an answer, each status is "unknown".

**Cost.** None.

**Test.** `console.test.js`.

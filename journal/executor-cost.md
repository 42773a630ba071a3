# An executor's CPU time and collector pauses

Measured with `experiments/executor-cost`. Mailboxes and schedules that store no reference cut the cards that a young
collection scans from 68,000 to 41,000. Prefetching in short loops saves about 2% of a turn.

# The gateway's cost per command

Version: 0.3.0.

**Problem.** At scale 1 on 32 cores, 20 gateways used 3.4 cores, or 85 µs per command. Profiles of two of them, 5,067 samples:

| Part | Share |
|---|---|
| `send`, `writev` and `recv` | 32% |
| Sleeping and polling | 13% |
| Parsing JSON | 6% |
| Admission and forwarding, with two plans per call | 10% |
| Passing a reply through Netty's pipeline and frame encoder | 4% |
| Encoding calls and handing them to the store connection | 3% |
| Session checks, timeout scans and connection timers | 1% each |

The user-space part is flat, and its leaves are first touches of cold objects. So these changes each remove a few cache misses:

- A reply gets its frame header in its own buffer, and enters the pipeline behind the encoder.
- A call is planned again, and a subject's session hooks looked up again, only when the settings have changed.
- The 50 ms scan visits the calls only when one is unsent or may have timed out. Its cost grew with the backlog.
- Connection timers fall due in 50 ms slots. A timer ends the paced loop's sleep, and 2,000 connections had 1,000 a second.
- The generator checks the liveness of busy connections only.

By the profile, that is 6 to 8% of the gateway. It was not confirmed: on 2 shared cores, runs of one version differed by a factor of two.
In the undisturbed runs, allocation fell from about 4,540 to 4,380 bytes per command, with C1 and a fake store included.

Two attempts to wake the generator less often were dropped, because its 13,000 to 15,000 wake-ups in 3 s did not clearly fall: paced
loops, whose sleep the arrival timer ends, and batches of 1 ms instead of 0.4.

# A slow first start advised `--accept-data-loss`

**Found by** a model testing node faults, once, on a loaded machine.

**How it showed.** A healthy new cluster logged that most replicas had lost their data.

**Cause.** A replica explains its wait every 10 s until JRaft runs, also after its recovery gate has opened. The explanation took
"no report is missing" to mean that the reports were empty.

**Fix.** An open gate gives no explanation. It costs nothing.

**Test.** `RecoveryGateTest.advisesNothingOnceOpen`.

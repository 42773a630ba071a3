# 200 and 1,000 workers, and the loss of a zone

## The questions

They need separate machines: one machine holds neither that many JVMs nor twice the full load.

1. How do the world and the mesh run on 200 workers, now that a leader has a connection for each executor?
2. What breaks first on 1,000 workers?
3. How long does the loss of one of three zones take at scale 2, and which step is the longest?

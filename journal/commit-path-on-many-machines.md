# One shard and 200 workers on separate machines

## The question

On one 32-core machine the new commit path holds the full load, but 23 JVMs and the load generator share its cores, caches and disk.
The customer runs 200 workers on their own machines. Does one leader carry 600,000 turns/s when it has 400 busy links instead of 40,
TLS, and a real round trip? 200 JVMs do not fit on the 32-core machine under this load, so only more machines can answer that.

# Ten times the customer's world

## The questions

They need separate machines: the load is ten times what 32 cores hold.

1. Does the world with partition keys and 20,000,000 stored objects hold at scale 10, and what breaks first?
2. Does the mesh still collapse, and which scale do 4, 8 and more shards hold?
3. How long do failovers take on separate machines, with a warm leader?

# The largest loads

## The questions

They need separate machines. [The last runs](scale-ten.md) failed on a slow leader, and on commands that waited 30 s.

1. With both addressed, does the world hold at scale 10, and the mesh at scale 5?
2. Which scale of the mesh do 4, 8 and 16 shards hold?

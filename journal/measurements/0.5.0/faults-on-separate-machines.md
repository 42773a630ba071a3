# Every fault on separate machines

## The questions

At the full load, 32 cores are saturated whenever a node compiles, so one machine cannot tell the runtime's recovery from the machine's. Only kills were measured on separate machines so far.

1. How long do pauses, throttled nodes, slow and lossy links, a doubling of the workers, a rolling restart, a restart and a cold start take at the full load?
2. Does an hour on noisy hosts pass without a false failover?
3. Do 40,000 moving players fit beside the durable load?
4. Do five replicas survive a store's restart after the loss of a zone?

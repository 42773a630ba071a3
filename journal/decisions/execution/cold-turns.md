# A turn's cost is cold code, not object layout

Version: 0.5.0.

## Problem

At full load, executors use 9.6 of the 22 cores, at about 15 µs per turn. The profile is flat: no compiled method has 3%. We expected the layout of objects to be the cause.

## Method

[The harness](../../../experiments/executor-cost/README.md) runs one worker's share with the same turns in every run, and sleeps between frames of 2 ms. All variants ran at the same time on the same busy cores,
in synchronized periods of 4 s. One build then varies from 9 to 21 µs with the machine's load, but two JVMs of it differ by under 1.3%.

| Batching, on one build | µs per turn |
|---|---|
| A frame each 2 ms, as in a cluster | 13.7 |
| Each 8 ms | 12.3 |
| Each 40 ms | 8.6 |
| Each 2 ms, without sleeping in between | 9.4 |

The objects are equally cold in all rows. So over a third of a turn is the code and the shared tables that each wake-up loads again.

## Changes

| Change, in order | Its own gain |
|---|---|
| Codecs of unions and containers are generated | 2.9% |
| Ticks run in windows of 16 ms | 4.1%; 5.2 and 6.0% in a prototype |
| A turn group's log entries are encoded once; two streams became loops | 0.3%, within the noise; 1.3% in a pair of profiles |

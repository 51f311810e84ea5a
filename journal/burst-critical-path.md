# The critical path of a verdict and of a burst

## Problem

At the whole target on 136 one-core machines, one verdict took 0.47 s (goal 0.3), and the slowest of 20 took 4.9 s, or 7.6 s on an old base (goal 3).

## Question for separate machines

One machine cannot show the leader's cost for 136 results, nor which of 136 machines of different speeds ends a burst, nor what a fault adds.

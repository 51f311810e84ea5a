# Where the time goes at the whole target, on separate machines

One machine cannot show what 136 one-core machines of different speeds wait for: the tail of a burst, the leader's cost for 136
results, and the idle time of a convergence. Each run below answers that for one commit, on the size that the goals name.

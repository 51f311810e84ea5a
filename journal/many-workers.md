# The whole target on hundreds of machines

## The question

With 136 workers a burst takes 3.3 to 4.0 s, and the leader and the slowest machine set the wait. A thousand processes on one machine share its
cores, so they cannot show whether the leader keeps up with 1,000 connections, whether a wide edit gets faster, or what a first rollout's transfer
costs. This run asks that, first without faults and then with dead, slow and restarting machines.

At most 500 machines were available, so it has 496 workers. A run with 1,000 remains to be done.

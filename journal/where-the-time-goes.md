# Where a lookup's time goes at full size

## The questions

Only many machines can answer these, because one machine carries about a tenth of the peak on sockets.

1. On real machines, e02cbef9 had a p99 of 1,434 ms, where the simulator has about 870. How much of that is the floor of those machines, and
   what is the rest?
2. Does the network survive the loss of a tenth of its routers, now that membership has a budget?
3. Where does it saturate without a crash? The earlier run had no such control.

The smallest cluster that carries twice the peak has 128 machines with 4 cores.

The first run left two more, for a second cluster of that size:

4. After its crash, lookups were slower than those of e02cbef9 had been. Was that the machines, the earlier overload, or our changes? Only
   both commits on the same machines can tell.
5. When do removals complete on saturated machines? The first run's record of them was lost, and the simulator does not show the delay.

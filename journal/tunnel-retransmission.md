# Repairing loss per link, or on a second tunnel

**Problem.** A lookup crosses tunnel links 6 times, so 0.5% loss hits 3% of lookups and decides the p99.
The target is 1.25 times the p99 of a lossless round trip.

**Method.** Simulator, one seed, one constant changed per row. *Wide area*: 600 routers, 60 floodfills
(5% silent), links of 20 to 200 ms, 0.5% loss, 29,000 lookups; the floor's p99 is 675 ms. *Loopback*: 128
routers, 5,000 lookups/s, no loss.

| Variant | Wide area p99 | p99.9 | Datagrams per lookup | The same on loopback |
|---|---|---|---|---|
| No retransmission of cells; the client hedges | 1,237 ms (1.83x) | 1,876 ms | 31.6 | not run |
| Per link, acknowledgments delayed 10 ms | 770 ms (1.14x) | 1,039 ms | 31.8 | 25.4 |
| **Per link, 60 ms** | 798 ms (1.18x) | 1,036 ms | 31.2 | 23.6 |
| Per link, 200 ms | 911 ms (1.35x) | 1,214 ms | 29.6 | 23.4 |

The first row still sends acknowledgments. Without them it would save about 6 datagrams and 300 bytes
per lookup (calculated), and still miss the target.

**Choice.** 60 ms meets the target and has nearly all of the saving on loopback, where datagrams are CPU.
That saving depends on requests staying on one tunnel, so that each carries the acknowledgment of the
previous response. Long links later got the 10 ms as well: see [lookup-options.md](lookup-options.md).

**Wrong guess.** Discarding the RTT samples of retransmitted cells hides a queueing delay that makes every
cell time out, so the first version timed them all from their first transmission. One real loss then
inflated the timeout: a later loss on a 100 ms link cost 268 ms, where at most 200 were expected. Now a single
ambiguous sample is discarded and consecutive ones count.

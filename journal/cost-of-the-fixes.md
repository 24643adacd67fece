# What the fixes cost together

`./netdb scenario simulate scenarios/peak.toml --seed N`, in virtual time, with seeds 1, 2 and 3, alternately on each commit. No call failed, and no run had a violation.

| | `0f8ccf8b` | `5a76ab4b` |
|---|---|---|
| Lookup p99, ms | 753, 753, 742 | 752, 757, 744 |
| Slowest lookup, ms | 1,996, 2,053, 1,983 | 1,981, 1,921, 2,536 |
| Publish p50, ms | 864, 882, 882 | 956, 983, 976 |
| Publish p99, ms | 1,784, 3,727, 3,391 | 1,838, 3,574, 3,400 |
| Slowest publish, ms | 3,516, 5,937, 6,210 | 3,389, 6,973, 5,292 |
| Datagrams per lookup | 25.7, 25.5, 25.6 | 26.4, 26.1, 26.3 |
| Bytes per lookup | 6,550, 6,485, 6,534 | 6,654, 6,569, 6,636 |
| The simulation's own CPU time on 32 AMD EPYC cores, s | 546, 389, 401 | 506, 483, 465 |

The median publish takes 92 to 101 ms longer, which fits the round trip that [bug 22](bugs/22-restores-and-lost-copies.md) added. Real sockets were not measured.
Earlier commits with fewer of the fixes had a slowest lookup of 4.2 s (`f2c131bc`), and a slowest publish of 8.0 s.

# What the fixes cost together

`./netdb scenario simulate scenarios/peak.toml --seed N`, in virtual time, with seeds 1, 2 and 3 on each commit. No call failed, and no run had a violation.

| | `0f8ccf8b` | `f2c131bc` |
|---|---|---|
| Lookup p99, ms | 753, 753, 742 | 751, 758, 743 |
| Slowest lookup, ms | 1,996, 2,053, 1,983 | 2,116, 2,228, 4,160 |
| Publish p50, ms | 864, 882, 882 | 955, 974, 971 |
| Publish p99, ms | 1,784, 3,727, 3,391 | 1,867, 3,439, 3,432 |
| Datagrams per lookup | 25.7, 25.5, 25.6 | 26.4, 26.1, 26.2 |
| Bytes per lookup | 6,550, 6,485, 6,534 | 6,654, 6,569, 6,633 |

The median publish takes about 90 ms longer, which fits the round trip that [bug 22](bug-22-restores-and-lost-copies.md) added. Real sockets were not measured.

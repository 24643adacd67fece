# Sharing a relay's tunnel table

**Problem.** Entries went to whoever came first. After 8,192 build requests of one peer, a relay refused everyone else, as
`RelayOverloadTest` shows on 69f2e74. The options were compared by reasoning, and only the last was built.

| Option | Decision |
|---|---|
| A fixed limit per source | It wastes the table in a small network, and a few sources still fill it. |
| Evict from the source that has most | Spoofed requests could make an honest peer the largest source, or evict it from many addresses (R14). |
| The same, with a separate part for new tunnels | Chosen. Unvalidated builds displace only each other. |

A relay sees only its previous hop. A flood through an honest relay therefore uses that relay's share: its older tunnels stay, but
its new ones are refused.

## Limits of the table

A relay keeps a tunnel for 10 s until the previous hop is validated, 90 s without a forward cell, and 15 minutes in all. Of its
8,192 entries, 2,048 hold recent tunnels, so spoofed builds displace only unvalidated ones (R14). When the rest is full, the
source with the most tunnels loses its newest. A source is the previous hop's address prefix, or its endpoint without the prefix rule.

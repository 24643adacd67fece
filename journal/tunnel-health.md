# One estimator and one health state per tunnel

**Problem.** In 0.1.0 eleven mechanisms decided when a link retransmitted and when a pool probed or rebuilt, most of them added
for one failing seed. One refusal or one late answer could rebuild a tunnel, so an overload raised the work per lookup. Lookups
still failed with two hostile first hops, and with a quarter of the relays refusing.

## Design

| Was | Is |
|---|---|
| `TunnelRoundTrip`, `TimeoutBackoff` | One RFC 9002 estimator. The last relay states how long it held a request, so every answer is an exact sample. |
| `CellLossDetector`, congested, unreliable, starved | `TunnelHealth`. A request is lost if it is overdue and a later one was answered, which no queue causes. |
| `BuildBudget`, `ServiceBuildLimit`, backoff after 16 late builds | The pool's `RedundancyBudget`, one `Backoff` and the router's admission. Builds toward two working tunnels are essential. |
| `RetransmissionLimits`, 3 transmissions | The router's budget, and one repetition; see [link repair](link-repair.md). |

A silent or refusing tunnel is withheld at once, but replaced only if fewer than two others work or its second probe fails. Refusals
can move traffic to a standby, and never replace a first hop. Each pool has its own budget, because a last relay can drain it (R12).
The survey keeps its own bucket for the same reason: lookups move the router's, and must not affect pings (R11).

## Results

Simulator, with the same client before and after. The first four rows have 400 ms links, 2% loss and 12 floodfills.

| Fault | Seeds; lookups | Failed before | After | 5 s or more, before; after | Builds, before; after |
|---|---|---|---|---|---|
| Both first hops and 2 replicas `mixed` | 120; 3,000 | 14 | 0 | 570; 286 | 609; 1,170 |
| A tenth of the relays crash * | 40; 6,000 | 0 | 0 | 59; 53 | 2,515; 2,107 |
| They discard all cells * | 40; 6,000 | 0 | 0 | 58; 91 | 2,780; 2,116 |
| They are `mixed` * | 40; 6,000 | 0 | 0 | 22; 30 | 612; 260 |
| A quarter refuse, readers step from 2 to 50 lookups a second * | 40; 116,000 | 2,040 | 0 | 2,670; 6 | 1,329; 617 |

\* Measured while losses were still found by gaps. The last row predates the origin's concurrency limit, which takes lasting
refusals for an overload. Its first form failed 684 of those lookups, and the present one 296, in 2 of the 40 runs. In both, the
reader's first hops and its next standby all refused, and it took over 3 s to reach a relay that did not.

Of seeds 1 to 256 of `scenario explore`, 56 failed before and 54 after, nearly all for causes that were being fixed elsewhere. The
two new failures were in the clock check.

## What failed

- **Losses found by gaps in the last relay's numbers**, as in 0.1.0. With one retransmission that was worse than before: 8 of 1,000
  lookups failed on hostile first hops, against 5. Under steady traffic any frame ended a suspicion, so lost forward cells, about two thirds of the losses (calculated), were invisible, and the pool left its first hops after 17 s. Counting per request fixed it.
- **A probe that overtakes a request as proof of a loss.** It gained nothing, and reordering rebuilt 3 tunnels in `TunnelUpkeepTest`.
- **Paying for every build.** Failing builds drained the budget during an outage, so no fallback tunnel was built within 30 s, and no
  probe could clear a first hop afterwards. Three fallback builds a round, and a new tunnel's probe, are essential.
- **Retrying a sticky hop only after another build had started.** With a sample of two relays no other path existed, so restarted
  floodfills never built again (seeds 454 and 2758). Builds were also paid for before it was known that they had a path.
- **A fallback only in an outage.** Floodfills that have just lost their records answer pings but serve no sample, so a router that
  started then had no relay for 17 s or more (seeds 896, 2841 and 3736). A waiting operation now falls back 4 s after the start.
- **Stall notices under lasting delay.** Each spurious one probed the whole pool. For 30 s after a late answer a pool now waits for timeouts.
- **The smoothed round trip as the client's hedge delay** follows a queue too slowly; it remains the lesser of the last two samples.
- **Tolerating 1 loss in 12 requests instead of 6** changed little (261 slow lookups instead of 286), and would fail tunnels whose links
  omit retransmissions under load.

**Not reached.** The package was to lose a third of its 4,995 lines, and has kept its size. Nine classes went, but link repair
gained what the pool lost, and each rule of the fallback and the survey (400 lines) answers a failure that the journal records. A delay of more than about a second that hits all tunnels at once still causes one round of builds: until the
first late answer it looks like an outage.

## States of a tunnel

Each tunnel has one round-trip estimate (RFC 9002) and one state. Any answer ends a suspicion and lengthens the timeouts. Because
of receipts, a slow or silent replica changes no state and causes no rebuild (R12). A pool offers only its healthiest tunnels.

| State | Entered when | Effect |
|---|---|---|
| Responsive | A frame arrives | When idle, a probe or keepalive every 18 to 28 s |
| Unverified, new | Another tunnel is suspect, or a response stays incomplete; a build completes | Probed |
| Unreliable | It was recently suspect | Withheld |
| Congested | A relay refuses a cell | Withheld. Replaced only after consecutive refusals, while fewer than two tunnels work |
| Suspect | An answer is overdue, or a link stalls | Withheld and probed |
| Silent | A probe is overdue | Probed again. Replaced while fewer than two tunnels work |
| Failed | That probe is overdue too, or over 1 in 6 requests are lost while later ones are answered | Replaced |

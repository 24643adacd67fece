# Bug 900: Sybils can take the late proxies, and loaded replicas then refuse the fallback (fixed)

## Problem

An independent review of the fixes of [bug 691](691-late-proxies.md) and bug 732 asked whether hostile proxies or Sybils can cause a stale answer, or failures inside promise 1.

**Failures: yes.** A late lookup used to draw from all 448 ranks, so nearly all had to be faulty before it needed the replicas. Now the first ranks of two public orders suffice, and a replica with a standing queue
refuses to be a proxy. `LateProxyCaptureTest` has 200 floodfills with honest replicas, of which the first 8 ranks and the first 24 late ranks stall. A timer lag of 20 ms stands for the queue.

| Variant | Failed lookups |
|---|---|
| No lag | 0 of 80 |
| With the lag | 2, 2, 1, 2 and 2 of 20 |
| With the lag; replicas never refuse | 0 of 200 |
| With the lag; late lookups draw from all ranks | 0 of 200 |
| With the lag; both, as before the fix | 0 of 200 |

The test has only 4 lookups a second. A crowd that falls back makes the queue itself, so more of it would fail; that was not measured.

## Why the first ideas failed

Either switch brings back a cause of bug 691, which needs no ground ranks. A client cannot tell the two cases apart, because a hostile proxy can imitate a slow batch. And Sybils that are old enough for the first ranks can
take the key's groups instead. Younger ones can take only the late order, and only in a table with fewer than 448 seniors, since that order ignores age.

An order that depends on a value which is unknown until shortly before its minute would end the grinding. The network has no such value.

## The fix

The replicas refused because being a proxy is costly, but a direct lookup costs one reply, and already has a limit per key: twice the hot rate while the replica is congested. So a loaded replica counts the
fallback as a direct lookup. Below that limit it replies `NOT_READY`, and the client asks the replicas directly for as long as their responses make progress. Above it, it refuses as before.
The replica decides from its own queries, so no proxy can imitate or suppress the offer. No quorum changes.

| Scenario, one run each | Failed lookups without; with |
|---|---|
| `LateProxyCaptureTest` with the lag | About 2 of 20; 0 of 20, also with proxies that imitate failed batches |
| `promoted-seniors.toml`, seed 7 | 323; 263 |
| `captured-hot-key.toml`, seeds 5 and 6, with a first form in which every refusal led to one direct attempt | 49; 45 |

We expected bug 691 to get worse, and it did not. The first form was dropped because a large crowd would add its direct lookups to its refused fallbacks.
The test's replicas denied the record in direct answers, which nothing read; they now serve it.

**Limits.** A crowd that falls back at over about 500 queries a second and replica still fails behind captured ranks; that is an overload of the replicas. A hostile replica can send the offer although the others are above
the limit, which costs them direct attempts from lookups that have fallen back, and which they shed. That case was not run.

## What held

**Stale answers: none found, by reading.** Neither fix changes what a client counts. A batch that stops awaiting the absent seniors still awaits 5 of the closest, which share an honest member with every confirmed save,
and every senior that answered. Such a read remains the weakest kind, which needs all tunnels. A senior that answers only probes can restore the former timeouts, but no more. A proxy's state follows only its own batches.

The six tests of those fixes had never run without them. Each of eight reversals fails its test:

| Reversal | Test that fails |
|---|---|
| Retries count as a crowd | `retriesAreNoCrowd` |
| The baseline is the last second | `steadyQueriesAfterAnOverloadAreNoCrowd` |
| The late order never changes | `lateOrderPermutesAllRanksAndChangesEveryMinute` |
| Late lookups draw from all ranks; replicas' refusals widen the range | `lateLookupsShareFewProxiesAlsoIfTheReplicasRefuse`, with 109; 98 proxies of at most 64 |
| Loaded replicas serve | `replicaWithAStandingQueueRefusesToBeItsKeysProxy` |
| Batches await absent seniors; probes restore nothing | `batchesDoNotAwaitSilentWitnessesUntilOneReturns` |

# Sybils next to a key

Current figures are in [the threat model](../docs/threat-model.md). Runs here are of the tests' `AttackScenario`, about 3,600
lookups each, and single runs unless a count is given.

## Each attack without its defense

Defenses were removed by uncommitted patches. An aged Sybil is a fresh one without probation.

| Removed | Attack | Result | With the defense |
|---|---|---|---|
| The read quorum: the first answer wins | 3 aged, `not_found` | 20% failed | 0 |
| | 3 aged, `stale` | 1.0% failed, 5.9% stale | 0 |
| Seniors | 3 aged, or 60 fresh; `not_found` or `stale` | 0: the quorum or probation suffices | 0 |
| Seniors | 8 aged, `drop` | all failed | 0 |
| Seniors and probation | 60, `not_found` | all failed | 0 |
| | 60, `stale` | 2.9% failed, 84% stale | 0 |
| Rotation | 8 senior, `not_found` | all failed | 33% failed, with a rotation after a third of the run |

## Latency with aged Sybils

The target is a p99 under 3 s. The first version missed it.

| Change, cumulative | 8 `mixed` | 8 `forge` | 60 `mixed` | 60 `forge` |
|---|---|---|---|---|
| None | 5.5 s, 1 failed | 3.0 s | | |
| One replica's `BUSY` does not delay the retry; attempts for seniors only; proxies merged meanwhile | 5.6 s | 4.6 s | 7.2 s, 2 failed | 7.4 s, 3 failed |
| Finish on the senior quorum once 3 of the closest have failed; only a senior's referral leads to proxies | 2.3 s | 1.7 s | 2.4 s | 1.5 s |

We first blamed the 2 s of `retry_after`. But each Sybil could also buy a round trip with a timeout or a new claim, and one
false referral sent a lookup through three proxy attempts. The changes within a row were not measured separately.

The shortcut has a price. If 3 of the closest group fail in two responses, the result rests on 5 seniors, and is wrong if
all five are hostile or lack the version. It is marked unconfirmed.

A last relay fetches at most 4 attachments, so Sybils that answer first could displace the record in every attempt. This was
found by reading, not by the matrix. `HostileClosestGroupTest` ends `UNAVAILABLE` without the attempts for seniors only.

## A further defense, kept: no result without 3 seniors

R6 accepted silence reported by two last relays. Two relays that collude with 8 aged Sybils could thus overrule all
seniors, for a reader and, worse, for the publisher. Now nothing is saved or reported absent without f + 1 seniors, and a
record found without them is returned only at the timeout, after every tunnel has been tried. Nine runs, 32,226 lookups a cell:

| Hostile relays | Without the rule | With it |
|---|---|---|
| 5% | 0 wrong | 0 wrong |
| 20% | 60 false `NOT_FOUND`, 1,405 stale; worst p99 2.2 s | 0 failed, 0 stale; worst p99 3.2 s |

Earlier series of the same runs, on older commits: without the rule, 27 stale at 5%, and 86 false `NOT_FOUND`, 16 other
failures and 305 stale at 20%; with it, 24 and then 4 failures at 20%, none a false answer. Without Sybils, 43 of 21,562
lookups failed in the first series at 20%. We attribute those failures to pools whose 4 last relays were all hostile, but
did not trace them.

The cost: a key with 6 of its 8 seniors silent takes 9.3 s to look up and is not reported saved. With 5% silent that is 4
keys in 10 million (calculated); with a third cut off, 2%.

These runs also found a defect. A failing publish is retried within 2 s, which kept its pool open, so two hostile last relays
stayed until the record expired: 544 and 899 lookups failed in two of three runs at 20%. Service tunnels now live 5 to 7 s,
and none fails.

## A further defense, not built: positions bound to address prefixes

Eight senior identities on one host take a key completely. If a position were the hash of a verified prefix, an attacker
could only choose among its prefixes. A model with independent uniform positions, 2,500 honest floodfills, 833 of them senior,
a senior attacker in every prefix, and 100,000 keys:

| Attacker's prefixes | Keys with 5 of the closest and 2 witnesses | With all 8 and all 4 |
|---|---|---|
| 16 | 0 | 0 |
| 256 | 0.03% | 0 |
| 1,024 | 5.2% | 0.003% |
| 4,096 | 64% | 2.2% |
| 16,384 | 99% | 32% |

That is a large gain against a small attacker, but only if age is bound to the prefix too. We promise that an address change
keeps a floodfill's age, so 8 senior identities could move to rented addresses for any key on any day, whereas today each
set serves one key for one day and is chosen months ahead. Binding age would bar volunteers with changing addresses from
seniority. Honest floodfills of one provider would also share a position, and fail together. We did not measure those costs.

Established floodfills have since been [limited per prefix](candidate-floods.md).

## Errors in the tests

- Three cases with 60 Sybils failed 6% of their lookups, and 8 senior Sybils failed only 90%. The testbed gave aged Sybils an
  activation time from each router's own clock, so no entry had a majority and late routers never listed them. A test now
  requires the senior attack to fail every lookup.
- The p99 with fresh Sybils was compared with a run that also lacked the rotation, and so had other replicas; one case was at
  1.17 against the limit of 1.15. With the same events on both sides the 64 ratios are 0.88 to 1.13, with a mean of 1.00
  (1.03 for 60 Sybils). The limit was not changed, and is close to that noise.
- A separate check of that change ran the 32 fresh cases with a rotation against both references, on a later commit. The
  reference with the rotation is 0.98 times the one without on average, and higher in 14 cases, so the limit is no looser. The
  ratios have a mean of 0.99 instead of 0.98, a standard deviation of 0.06 instead of 0.08, and a maximum of 1.08 instead of
  1.15. The other 32 cases have the same reference as before.

## On real sockets

`sybil.toml` on one 32-core machine, commit `fc5028d`: 0 of 479,479 lookups failed, and there was no violation or stale answer. The
targets' p99 was 964, 952 and 891 ms with fresh Sybils, and 1,221, 949 and 2,705 ms with aged ones. 53 of 23,921 publishes failed.
On one-core machines, however, the arrival of fresh Sybils started a lasting overload ([real-machines.md](real-machines.md)).

## The test of fresh Sybils measured noise

The matrix limits the p99 with fresh Sybils to 1.15 times the p99 without. After unrelated changes one case gave 1.19. All 64 ratios
then lay symmetrically between 0.85 and 1.19: with 3,600 lookups a p99 rests on 36 of them, so the limit was two standard
deviations away, and most changes would have failed some case. The ratio is now taken at five times the lookup rate, with the same
limit, seeds and duration. Its mean is 1.000, its standard deviation 0.029 and its maximum 1.084. The checks of the answers still
run on the original workload.

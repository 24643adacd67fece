# Bug 81: one run of seed 682 refused an authorized client twice (open)

**Open. The cause is unknown, the failure was not reproduced, and no product code was changed for it.**

A model found it while running `mvn verify` twice on 0f8ccf8b (32 Intel Xeon cores, OpenJDK 17.0.15). In one run,
`ExplorationRegressionTest` had 2 wrong answers for seed 682. The first was `REJECTED (NOT_AUTHORIZED)` at router 0, from -7.570 s to -7.102 s.

## What the failure's message shows

A passing run seals 37 envelopes and opens 268. The refused lookup is the very first of those 268, with the same times and version, so nothing
suggests an earlier divergence. Two injected faults both give the reported message word for word, but other counts:

| Injected fault | Wrong answers |
|---|---|
| `seal` corrupts the slots of that record | 30 |
| Only the first `open` returns null | 1 |
| The failed run | 2 |

So the record was sealed correctly, and neither the planned client key nor the stored bytes were lastingly wrong. The fault was transient and on
the reading side. The message does not describe the second wrong answer; the run's second `open` is 311 ms later, for another service.

## Shared state

Reading found no mutable state that threads share in `ServiceKeys`, `Identities`, `ClientKey`, `KeyText`, `BodyCodec`, `ClientEnvelope`,
`ByteReader`, `ByteWriter` or the methods of `StandInCryptoSuite` that `open` calls. The static reader key is a string, and each use parses it into a
new array. `open` is a pure function of its arguments, and the outer authentication reports an altered body as `MALFORMED`.

A second reading, by another model, found no cycle among the static initializers of `ServiceKeys`, `ClientKey`, `KeyText` and the stand-in suite, which the order of test classes could have exposed.
`KeyText.parse` verifies a checksum, so a wrong parse of the reader key would throw.

## Experiments

All ran 0f8ccf8b on an AMD EPYC with AVX-512, on OpenJDK 17.0.15 with the serial collector. No Intel processor was available. None failed.

| Experiment | Fresh JVMs | Options, in turn |
|---|---|---|
| Seeds 682, 842 and 1264 on three threads that share one core | 7 | The six sets below |
| 40,000 seals with 1 to 8 opens each | 24 | Default; `-Xbatch`; `UseAVX=2`; `-TieredCompilation`; `StressGCM` and `StressLCM`; those with `StressIGVN` and `-Xbatch`; `-UseTLAB`; `MaxVectorSize=32` |
| 10,500 to 12,000 such seals among other calls of the suite, whose class changes at random to force recompilation | 164 | The six sets below |
| 80,000 such seals while WhiteBox deoptimizes the running frames, 8,941 times in all | 3 | Default; `-UseTLAB`; `-TieredCompilation` |

The six sets: default; `StressIGVN`, `StressGCM` and `StressLCM`; `AVX3Threshold=0`, `UseFastStosb` and `-UseXMMForObjInit`;
`CompileThresholdScaling=0.1` and `-Xbatch`; `UseAVX=2`; `-Xbatch -Xmn4m`. One search of OpenJDK's pull requests found no matching defect.

## What remains

A miscompilation that a deoptimization soon discards would explain a failure on first use; a hardware fault is also possible. Both are guesses,
and both could affect real routers. Not tried: the same Xeon model, and repeated runs after the test classes that preceded this one in its JVM,
which decide the compiler's profiles.

`ConcurrentSimulationsTest` compares every operation of one run with three concurrent runs of the same seed, each with over 1,000 lookups of private
services. It passes, so it guards the property but does not show the bug, and cannot be marked as expected to fail.

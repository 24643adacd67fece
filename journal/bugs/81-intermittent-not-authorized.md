# Bug 81: a miscompilation refused authorized clients

**Fixed; [the cause](#the-cause) is at the end.** The first investigation did not reproduce it.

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

## The cause

The guess was a miscompilation, and `ConcurrentSimulationsTest` was added as a guard. Much later it failed: in one JVM of a build, every lookup of a private service ended `NOT_AUTHORIZED` from some moment on, also in
the next test class. The same seeds passed alone.

A loop of opens again failed in none of 12 JVMs. **What all experiments had lacked was other inlining decisions.** With random ones, given as `CompileCommand`s, 1 of 48 JVMs failed in all but its first 4,000 calls. So did the
production cryptography with the same decisions, so it could hit any router on OpenJDK 17.0.15 with AVX-512, until its restart.

| JVM option, with those decisions | Fails |
|---|---|
| None, or `-XX:-UseSuperWord` | Yes |
| `-XX:UseAVX=2`, `-XX:ArrayOperationPartialInlineSize=0`, `-XX:-DoEscapeAnalysis`, `-XX:-ReduceBulkZeroing`, or without the intrinsic of `clone` or of `arraycopy` | No |

`ClientEnvelope.applyMask` cloned 16 bytes that `Arrays.copyOfRange` had just produced. We infer that C2 lets the clone read its source before the masked store that replaces a short copy, if that source does not escape. We did not read the machine code.

**Fix.** `applyMask` has no clone, and neither has `QueryCipher`, the only other code that could clone a fresh copy. A JVM option in the launcher would not protect embedded routers.

**Test.** `CompiledEnvelopeTest` forces the decisions in a child JVM. With the clone, 2,659 of its 3,000 opens fail. It can fail only on such a processor.

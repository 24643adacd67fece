# A gateway

## Problem

One router completed 3,580 lookups a second through the Java API and 2,070 through HTTP, on loopback. Constants came before the hardware: 300 new keys a second, two first hops,
4,096 calls and 1,088 connections. The targets are 10,000 and 5,000, also for keys that the router has never seen.

## Method

`netdb scenario benchmark-gateway` runs 24 floodfills and 160 relays in a second process, with a round trip of 100 ms on each link, so a bare lookup takes 400 ms. The floodfills run the production
handler, but answer from one shared table of signed records. The load is open, and every answer is checked. Each figure is **one run** on virtual Xeon cores of a machine with a load average
of about 60. Rows marked * had 48 relays, and so only about 10 first hops. The old and the new version were not alternated.

## Where the time goes

At 10,000 new keys a second the process takes 230 µs per lookup. A profile at 3,500 a second divides its time into the loop (48%), verification and callbacks (31%) and storage (13%).
The loop is the limit: 80 µs allow 12,500 a second. About 40% of it is symmetric cryptography, in some 40 small calls. Moving that to other threads was not tried.

| Step | New keys through Java | Loop per lookup |
|---|---|---|
| 16 first hops and higher limits on calls * | 4,023 of 4,000 a second | 197 µs: 40% Ed25519, 10% X25519 |
| Verification on other threads; a secret cache that grows when it keeps evicting * | 3,477 of 3,500 | 106 µs |
| A young generation of 768 MiB instead of 128, and a larger one in the network * | 4,999 of 5,000; before, 3,736 of 4,500 | 96 µs |
| The network on 6 further cores | **5,173** of 10,000; 43,811 failed | 82% busy |
| The four changes under "The collapse" | 9,543 and 10,013 of 10,000; none failed; p99 1,008 and 729 ms | 80 µs |

The changes of one row were not measured alone; the profile gives their shares.

## The collapse

From about 7,500 a second, responses went missing, and goodput fell to a third. We first blamed the loop. But pauses of 35 to 80 ms exceeded the 45 ms of responses that the receive buffer held (calculated).
The losses withdrew a tunnel, and its 500 lookups retried at once, through tunnels that then lost responses too. Each change of health also sorted the pool once per lookup in progress, which took 22% of the loop.

The buffer now has 256 KiB per first hop. Lookups on a tunnel with over 128 requests await their own timeouts, and the pool keeps its order. The benchmark's network has a collector without pauses.

**Open:** a network that runs out of CPU time goes silent instead of refusing, and no window follows silence. Goodput was then 20 to 70% of the offered rate, before those changes. They were not measured in that case.

## Relays with the default bandwidth

| First hops | Sample of relays | Offered | Found | Failed |
|---|---|---|---|---|
| 2 * | 36 | 3,000 | 2,532 | 4,180 |
| 16 * | 36 | 5,000 | 2,787 | 15,491 |
| 16 | 96 | 5,000 | 5,055 | 0 |

The setting alone gained almost nothing: the small sample gave about 10 tunnels, which shared their later relays. The last row also has the larger network and the changes above.

## HTTP

Without pipelining, each lookup in progress needs a connection, so their limit follows that of calls. With the gateway, the network and the client on the same 4 cores, 4,000 a second had a p99 of 496 ms *.
At 5,000 those cores were saturated, with the loop half idle: 4,485 and 4,729 were found, and 934 and 1 failed. Without link delays, which cost the network's process time, 4,986 were found and none failed.

## Choices

| Question | Choice | Why |
|---|---|---|
| A cache of verified signatures? | No | It does nothing for a crawler, and other threads take the cost off the loop for every key. |
| Versions on disk only? | No | Packed rows take up to 115 bytes instead of about 170 (calculated), and the limit follows the heap. |
| Tunnels added under load? | No | A relay that stalls could cause further draws of paths. |
| One limit on all identities' earlier answers? | No | An eviction would show another identity's activity. |
| How is an earlier answer invalidated? | It must equal the identity's highest version | Withdrawals, records from peers and a second client of the same name then need no hook. |
| Remember a peer's record that is rejected? | No | An expired or unreadable one could make the identity refuse the replicas' version. |
| How many lookups does `lookup -` start? | As many as ended in the last 2 s | A fixed 3,072 would outlast their deadline on a network that serves 300 a second. |

## An independent check

On a devnet of 5 processes, once each, through HTTP and the command unless stated:

| Check | Result |
|---|---|
| 508 changed or truncated records; through Java, 4,923 changed among 5,077 intact ones | Exactly the changed ones were rejected. |
| An older version, after a SIGKILL, and in a data directory that `604155f5` wrote | Rejected for that identity, and found for another. |
| Earlier answers after a newer version, a withdrawal, a removal from the readers, or an entry point's expiry; another identity; no client key | None was reused. |
| A retired key's record | `FOUND` until the identity has looked the service up, which the manual now says. |
| `lookup -` with input idle for 66 s, output blocked for 70 s, output closed, the router killed, and 11 variants of a file | As documented. It does not resume after a router's restart. |
| A watch of 2 s beside one of 1 h, and across a restart | 4 updates arrived within 1.7 s each. |
| The examples of `604155f5` | They compile unchanged. |

By reading only: the other threads can supply only a valid verdict, for equal bytes. Their threshold counts all identities' records, so it shows a total of over 1,000 a second, like the loop's lag.
The limit on earlier answers is per identity, so over 100 Java clients that each fill theirs would exhaust a heap of 256 MiB; HTTP's 32 cannot.

## Runs by interface

The benchmark's gateway has the settings of [the manual](../docs/gateways.md), without a limit on bandwidth, and 4 virtual Xeon cores. Its network is one process with 100 ms per link, so no lookup takes under 400 ms, and its floodfills
share one table of records. Every key is new and every answer is checked. Each row is one run.

```sh
NETDB_JAVA_OPTS='-Xms2g -Xmx2g -Xmn768m' taskset -c 0-3 ./netdb scenario benchmark-gateway --interfaces java --keys new --rate 10000 --warmup 32s --network-cpus 4-9
```

| Interface | The network's cores | Offered; found a second | Failed | p50; p99, ms | Router's CPU per lookup | Loop busy |
|---|---|---|---|---|---|---|
| Java | 6 others | 10,000; 10,013 | 0 | 440; 729 | 230 µs | 80% |
| Java, after a shorter warm-up | 6 others | 10,000; **9,543** | 0 | 494; 1,008 | 258 µs | 81% |
| Java, `--relay-bandwidth 2048` | The same 4 | 5,000; 5,055 | 0 | 434; 643 | 270 µs | 49% |
| Java, records of 4 KB (`--padding 3700`) | The same 4 | 2,000; 1,999 | 0 | 414; 436 | 431 µs | 37% |
| HTTP, `--link-rtt 0ms` | The same 4 | 5,000; 4,986 | 0 | 21; 248 | 300 µs | 51% |
| HTTP | The same 4, saturated | 5,000; **4,729** | 1 | 3,342; 6,586 | 341 µs | 56% |
| Command, with about 10 first hops | The same 4 | 4,000; 4,001 | 0 | 428; 524 | 320 µs | 45% |

Bold figures **miss** the targets of 10,000 and 5,000. If the relays or floodfills run out of CPU time, a gateway's goodput can fall to a fifth of the offered rate.

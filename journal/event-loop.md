# Timers and sockets

A lookup is some two dozen datagrams and many timeouts, nearly all cancelled. The same adapters must suit one idle
router and 4,000 busy ones in a process.

The figures are thread CPU time from throwaway loops on JDK 17, on a 32-core VM with a load average of 40 to 70. Gaps
under 20% are noise.

## Timers

One schedule plus one cancel, with 10,000 timers pending and delays of 0.25 to 2 s, in three alternating runs:

| Option | ns | |
|---|---|---|
| Netty's `schedule`, one heap entry per timer | 226, 221, 215 | |
| One Netty timer per millisecond, with a linked list behind it | 79, 97, 82 | chosen, and [later replaced](cpu-flat-profile.md#changes) by a wheel without a tick |
| A hashed timing wheel | not built | Its tick would wake an idle router. |

The loop scheduled 1,000 timers at a time, which is the buckets' best case. A quiet router gets a bucket per timer and
pays for both. The gain is a few microseconds per lookup. Fewer wake-ups should be worth more, but were not measured.

A stopped router's timers are skipped by a flag, not removed, which saves a second list per timer. The cost is that
they keep the stopped router's objects reachable until their deadlines.

## Sockets

One saturated loop forwards 64 datagrams of 300 bytes among its own loopback sockets. µs per datagram sent and received,
over 1 s windows:

| Transport | 1 socket (1 JVM) | 4,000 sockets (4 JVMs) |
|---|---|---|
| epoll with recvmmsg and sendmmsg | 6.9 to 8.2 | 12.5 to 17.2 |
| The same without Netty's leak detection | 6.5 to 7.9 | 13.2 to 18.1 |
| NIO | 7.5 to 8.2 | 14.7 to 17.2 |

We expected epoll to win, and one early run suggested that leak detection costs 10%. Repeated runs rank nothing. With
4,000 sockets there is rarely more than one datagram to batch, and two thirds of the time is the kernel's (user time is
4.3 to 6.8 µs). epoll stays the default for the busy single socket, and leak detection is left alone. Sharing a socket
among routers would halve the cost, but a scenario would no longer run the deployed transport.

Netty reads one batch per socket in each pass over the ready sockets. That would cap a hot floodfill among thousands of
sockets, so a read is repeated while its batch comes back full.

## Wake-up moderation

Saturated loops took a quarter less CPU time per lookup than half-idle ones, which sleep and are woken for nearly every datagram.
`i2pd-parity.toml` on 16 cores; the tick is a property in commit `f32af31`:

| Option | CPU per lookup, µs | p50, ms | p99, ms |
|---|---|---|---|
| 16 loops that wait on their sockets | 1,971 | 3.1 | 10.9 |
| 12 loops | 1,836 | 3.9 | 16.5 |
| 10 loops, on a busy host | 1,739 | 8.4 | 37.8 |
| A busy loop sleeps until the next 0.5 ms, on a busy host | 1,833 | 7.0 | 25.6 |
| **Until the next 1 ms (chosen)** | 1,588 | 5.8 | 11.6 |
| The same on a second machine | 1,731 | 6.3 | 16.7 |
| Until the next 2 ms, on the second machine | 1,665 | 10.4 | 20.7 |

One millisecond coincides with the timers, so one wake-up serves both. It costs 2.7 ms of the median on loopback, and nothing
visible on realistic links. A loop with under one event per millisecond is not affected.

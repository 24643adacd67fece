# Which address a datagram leaves from

## Problem

Scripts on real processes showed two faults of the fix of [bug 65](bugs/65-address-assigned-late.md), which moved one socket to `udp_advertise`.

| Host | Before | After |
|---|---|---|
| Two addresses, no `udp_advertise`; routes select the second for 3 of 7 peers; 1 of 4 floodfills is stopped | 7 of 65 and 32 of 59 publishes failed, while the floodfill was healthy | 0 of 117 (one run) |
| 10,000 addresses | 97% of a core while idle, median lookup 2.6 s | 0%, 0.01 s (one run) |

The second came from `NetworkInterface.getByInetAddress`, which lists all addresses in quadratic time, every 2 s on the event loop.

## Options

| Option | Result |
|---|---|
| `IP_PKTINFO` on sends | The usual answer, but neither Netty nor Java 17 offers it, and it needs native code of our own. |
| Move the one socket to a discovered address too | Not built. It misses a port that is forwarded to a secondary address, and strands the router when that address stops working. |
| A socket for each listed address | Not built. The list is the cost that had to go. |
| A socket for each address that is advertised, or that a datagram has reached | Chosen. |

Netty reports a datagram's destination with `IP_RECVORIGDSTADDR`, also from `recvmmsg`, but only for IPv4 on epoll. A wildcard socket that receives a datagram for a new address binds that
address, and the kernel delivers the later ones there. Elsewhere only advertised addresses get a socket, which covers IPv6 without NAT. A trial `bind` tells whether the host has an address.

A request leaves from the advertised address, so that peers observe one address. After 3 s without any arrival there, routes select the source, and one query a second is copied to the address.
That one rule covers an interface that is down, a dead uplink and `ip_nonlocal_bind`.

## Wrong guess

The first design always bound the wildcard. That would have broken hosts that run several routers on one port with different `udp_advertise`, so a router still starts on that address alone.

## The exit code of a JVM that cannot start

It is 1, like `NOT_FOUND`, and no JVM option changes it. A trial start before every command would slow lookups. So a short command runs as the launcher's child and reports a negative
result with a private code, and only commands that keep running get a trial, because a supervisor needs their pid. A SIGKILL to the launcher first left the command to end by itself. But `lookup -`
and a batch then kept working for as long as their input lasted, and held their caller's pipes open. So the child polls its parent's pid, and exits when that changes. A kill during the JVM's own start still escapes this.

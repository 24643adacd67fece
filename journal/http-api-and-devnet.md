# The HTTP API and the devnet

## `publish --keep-alive`

The record must be republished until the command ends, however it ends.

| Option | Problem |
|---|---|
| The command publishes in a loop | It duplicates the core's jitter and retry schedule, and its timing would distinguish such services. |
| The command registers the service, and unregisters it on exit | After SIGKILL the service stays published forever, with its key on the router's disk. |
| **A streaming response owns the publication (chosen)** | It needs a second kind of response. |

The kernel closes the connection when the command dies, and other languages get the same behavior.

## Oversized bodies

The first version sent 413 and honored `Connection: close`. A test client that wrote 20 MB before reading got a broken
pipe instead of the response, because closing a socket with unread data resets it. After an oversized request the server
now closes only its output, and discards input for up to 5 s.

## No router outlives its devnet

A shutdown hook does not run on SIGKILL, and Java cannot set a parent-death signal. Polling the parent's process ID
needs a timer in every router. Instead each router reads a pipe from the devnet and stops at its end. The hook remains
for signals that can be handled: it also kills paused routers, after 5 s. A router that is paused while its devnet gets
SIGKILL stops only when it is resumed.

## Default size

Tunnels prefer relays that are not floodfills, so 7 such routers let each router have two disjoint tunnels that survive
the loss of floodfills. Smaller networks work too, more slowly. Lookups immediately after a SIGKILL of the 2 closest
floodfills, on a loaded machine; all were confirmed:

| Floodfills, routers | Lookups | Time |
|---|---|---|
| 8, 8 | 6, one per surviving router | 0.05 to 3.5 s |
| 10, 12 | 10, one per surviving router | 0.03 to 0.47 s |
| 10, 17 (default) | 11, one per run of the demo | 9 under 0.04 s; 0.43 s and 0.80 s |

## Reachability in a new network

The first trial of the operations guide, with 4 founders, left a volunteer with an open port at reachability `unknown`,
so it never became a relay. The same happened with 10 founders. The test needs a floodfill that the router has not
contacted, and in a small network there is none. `netdb join --public` keeps joining to one command.

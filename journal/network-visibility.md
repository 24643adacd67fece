# What an operator can see of the network

**Problem.** With 2 of 5 floodfills dead the console stayed green. A router without an IPv4 route, with blocked UDP, with departed seeds or with another
network's ID gave the same sentence, and its log stayed empty.

## Which floodfills answer

| Option | Verdict |
|---|---|
| The membership protocol's suspects | Only floodfills have them, and in a large table mostly from gossip. |
| Probes for the console | Traffic that an open page causes, and that shows when an operator is looking. |
| The responses of membership requests | A request ends at its quorum, so it does not tell who was silent. |
| **Watch queries and replies at the socket** (`ReplyMonitor`) | Chosen. No traffic, and the same on every role. It is outside the core, so the simulator pays nothing, and no protocol decision can depend on a source address. |

In a large network the result is a sample of the last 10 minutes, so the console says "of those asked".

## Why none answers

All four causes are silence on the router's own socket, which is unconnected and so gets no ICMP error. `PathProbe` uses its own sockets, on the router's IP address:

| Observation | Cause |
|---|---|
| `connect` fails | No route |
| ICMP port unreachable | The seed has departed, and its host remains |
| A reply with another network ID | Another network |
| No datagram, but TCP is refused | UDP is blocked. A seed with a new identity looks the same, and the message says so. |
| Neither | This host is offline, or the seeds' hosts are gone. These two cannot be told apart without asking a third party, which a router must not do. |

A floodfill cannot answer a query of another network, which it cannot decrypt. Replying to every undecryptable query would let a scan find routers, so the
request for the network ID proves knowledge of the floodfill's key, as a query does.

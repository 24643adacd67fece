# Authenticating the router to commands

Commands sent the token and the private key to whichever process held the API port. `publish --keep-alive` reconnects every
second, so waiting for a restart of the router was enough.

| Option | Verdict |
|---|---|
| An HMAC of a nonce under the token | Built as a mutation: a process that relays to the router passes it, in all 4 relay cases of `ApiClientTest`. |
| The same over both ends of the TCP connection | A relay's connection to the router has other ends than the command's. Chosen. |
| TLS with a pinned certificate | Would work through forwarded ports, but needs a certificate and a second protocol on the port. Not built. |
| A Unix socket in the data directory | Its path is limited to about 100 bytes, and it does nothing for other TCP clients. Not built. |

`HttpURLConnection` and `java.net.http` pool connections and may silently open a new one, so neither guarantees that the
request follows the proof on the same connection. Apache HttpCore's blocking connection runs on a socket that the caller owns.
Error messages quote nothing from an unauthenticated server.

`netdb service list` took a median of 556 ms (471 to 635) before and 602 ms (570 to 719) after, in 9 alternating runs on 2 cores
of a busy host, without the launcher's class data archive. `ApiClient` now opens a connection per call, which
`benchmark-interfaces` includes in its HTTP figure.

The proof needs no token, so it allows offline guessing. That is harmless for the generated 256-bit token, but not for a
guessable one that an operator wrote.

## Attacks on a router's host

| Attack | Defense | Limit |
|---|---|---|
| A peer names or spoofs a loopback or private address, to reach services behind the router's firewall | On a public network, routers use only [public addresses](../docs/configuration.md). | Other UDP ports of public addresses, the host's own included, can receive protocol datagrams. |
| A peer names or spoofs unused addresses on the router's subnet, so that datagrams waiting for ARP fill the send buffer | A socket that accepts no datagram for 10 ms is replaced by a new one on the same port. | Each replacement loses the datagrams not yet read. On a subnet larger than the kernel's neighbor table, such as an IPv6 /64, a peer can still fill that table. |
| A peer uses up a router's monthly quota | None: the provider counts that traffic too. | The router stops serving, which shows its total traffic, and a floodfill loses its age. Seniors should have no quota. |
| A web page probes for a router on its visitor's host | Responses forbid embedding, and an unlisted host name is refused. | A page can still time how fast a connection to the port fails. |
| A local process fills the API's connections | Those without the token are displaced first. | |
| A client without the token sends requests and reads no response | Its bodies are discarded, and all such clients share 256 pipelined requests. | It can deny pipelining to other clients without the token. |
| A client without the token reads health, metrics or the console | They show no IP address, service address or looked-up key. | They show the router's activity. |
| A local process listens on the API port | Commands [authenticate the router](../docs/http-api.md#authenticating-the-router) before they send the token or a request. | Other clients must do so themselves. |
| Someone reads the data directory after a service was withdrawn | The withdrawal, and every start, rewrites `state.db` and truncates its log. | Backups, snapshots, swap and the file system's free blocks may keep the key. With a restricted service's address, `state.db` shows that the router has hosted it, and when it last saw its record. It also keeps, without a time limit, a keyed hash for each delegated service that an identity has read, which that identity's secret and the address reveal. Encrypt the disk. |

## Remaining risks to a router's host

- On a public network routers send only to public addresses, but a peer can direct datagrams to other UDP ports of those, the host's own included.
- A peer that names unused addresses on the router's subnet can make it lose datagrams, and on a large subnet can fill the kernel's neighbor table.
- A peer can use up a monthly quota. The router then stops serving, which shows its total traffic, and a floodfill loses its age. Seniors should have no quota.
- A web page can time how fast a connection to the API port fails.
- A client without the token sees the router's activity in health, metrics and the console, but no address or key. It can deny pipelining to other such clients.
- Another local process can listen on the API port. Commands [authenticate the router](../docs/http-api.md#authenticating-the-router) first, and other clients must do so themselves.
- A withdrawal erases the service's key from `state.db`, but backups, snapshots, swap and free blocks may keep it. With a restricted service's address, `state.db` shows that the router has hosted it, and when it last saw its record.
  With an identity's secret and a delegated service's address, it shows that the identity has read that service, without a time limit. Encrypt the disk.

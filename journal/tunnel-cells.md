# Cell sizes

**Problem.** Cells must have fixed sizes (R11), and a lookup may cost 8 KB in all. Each byte of padding
or header is sent 3 times per direction.

**Method.** The two workloads of [tunnel-retransmission.md](tunnel-retransmission.md). Records have 400 to
1,200 bytes in the wide area, with 30% of keys missing, and 700 bytes on loopback.

| Cell sizes in bytes | Wide area, bytes per lookup | Loopback |
|---|---|---|
| 1232 | 11,595 | 9,704 |
| 48, 544, 1232 | 8,398 | 8,020 |
| **48, 336, 544, 800, 1040, 1232** | 7,353 | 7,691 |

48 is meant for probes and receipts, 336 for responses without a record, 544 for lookup requests, and the
others for responses with a record and for stores.

**Cost.** A relay learns a record's size to within about 250 bytes, and whether a lookup found one. It can
also forward probes and discard requests; the probe that decides a tunnel's failure therefore has the full size.

**Headers.** A cell has 24 bytes of link overhead and 22 end to end. The sequence number serves as nonce,
replay counter and subject of acknowledgments at once. An AEAD per hop would have added 32 bytes, and was not
built. Without it a first hop can corrupt a cell as a signal to a colluding last relay, but that pair can
already correlate timing. The link tag keeps outside observers from doing so.

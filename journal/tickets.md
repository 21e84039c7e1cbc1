# Tickets

**The problem.** Anyone with the link could watch, under any number of keys. A paid event needs a gate, and the defences against
takers need identities that cost something. But trackers have no key, do not know of each other and may all be down, and a joiner has
no round trip to spare. [docs/tickets.md](../docs/tickets.md) describes the result. Only the chosen design was built.

## Who signs passes

| Option | Why not |
| --- | --- |
| The origin | 200,000 joins would pass through the one host that must never be busy. |
| Each tracker, with a key that the origin certifies | 96 more bytes in each pass, and a second verification. |
| A key file at each tracker | Its command line has only the channel id, and a forgotten flag would shut everyone out. |
| **The origin seals one secret to the trackers that it was told of** | Whoever can alter that path gets it too, as it would get a certificate. |

The secret grows from the event's key and the issuer's, so a restarted origin, a standby and a restarted tracker all agree without state.

## When the ticket is shown

In the first request it would be readable by a café's Wi-Fi, since the viewer has no key to seal it to yet, and forged addresses could
make a tracker verify signatures. So it goes in the cookie's echo, sealed to a key from the first answer. The pass comes back while the
first handshakes, which take two round trips, are under way. The price is that the first answer's addresses go to anyone.

`finals.toml` with `--viewers 500` and `origin.tickets` off and on, simulated, at 63ec120. Every promise held.

| Seed | `start_p50_ms` | `start_p99_ms` | `decode_p99_ms` | `overhead`, % |
| --- | --- | --- | --- | --- |
| 1 | 753, 744 | 2,000, 1,960 | 332, 331 | 12.24, 12.22 |
| 2 | 731, 746 | 2,082, 2,128 | 348, 341 | 12.33, 12.28 |
| 3 | 687, 664 | 1,549, 1,580 | 335, 335 | 12.17, 12.19 |

The differences are noise. The simulator does not count cryptography: opening, verifying and signing took 90 µs a ticket on one core of a
busy AMD EPYC VM, hence the limit of 5,000 a second. Every tracker checks every ticket, so 200,000 viewers take 40 s to get in.

## How long a pass lasts

One viewer at a time wants short passes, and an outage of the trackers wants long ones. No fixed length gives both. Asking "can I reach a
tracker?" fails at an origin that can while its viewers cannot. So passes are compared with each other: one is stale only if a much newer
one has been seen. In an outage there are none.

## Two viewers, one ticket

The first keeps it. If the newer won, two who share would throw each other out, and each would leave a good pass behind every time.
The price is that a viewer that crashes and returns on another port waits for three heartbeats.

**A bug that only real processes showed.** The desk held a reference into its tracker, and `broadcast` moves its tracker. The simulator
and the unit tests passed, while no viewer got a pass.

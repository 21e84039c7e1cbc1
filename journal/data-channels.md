# How a browser reaches the mesh

**The problem.** Fans will not install a program. A page has no UDP, only WebRTC's data channels: SCTP, inside DTLS, on a path that ICE has
found. Debian 12 has no libdatachannel. Figures marked * are from an experiment before this code, at 0e5c83c, one run each.

## Where the seam goes

| Option | |
| --- | --- |
| **A channel carries the usual datagrams** | Chosen. `Node` already was the seam. A `Gateway` wraps any node, and the tracker protocol and the links work unchanged. The price is encrypting twice: 17 µs a datagram in `@noble/ciphers` 2.5.0 (Node 20, 1,400 bytes). |
| A second kind of link, trusting DTLS | Saves that, and 21 bytes. But contacts would need fingerprints, and there would be two ways to prove who a peer is. |
| A viewer in JavaScript | Two implementations of one protocol. |

Even `src/crypto` and `src/coding` compile unchanged: the worker supplies libsodium's, Nettle's and ISA-L's functions under their own names.

## One public certificate

A browser must know a host's fingerprint before it dials. A certificate for each host would put 32 bytes into every contact, and the trackers' into
the link, where a restart must not change them. But DTLS has nothing to prove here: what it carries is as safe as on bare UDP. So all hosts share
one, whose key is no secret, and an address is all that a browser needs.

## A subset of SCTP, not usrsctp

Added delay at p99, whole stream, 100 ms round trip, from a native host to Chromium*: usrsctp at 0.5% loss, 2,300 ms and a third undelivered; the
subset at 2% loss, 3 ms. A second congestion controller under our pacer only queues. The subset has no window, and hides loss from the browser's.

## Signalling through the introducer

A browser has another port for each connection, so it has no address of its own. Through the trackers, by peer id, every dial in the audience would
load three machines. But whoever names a browser to us has a channel to it, and knows it by exactly that name. So the call goes that way, and the mesh
only remembers who named whom. Both sides make offers, so two calls that cross need no rule.

## Where UDP is blocked

A relay could proxy UDP, as TURN does. It would then be an open proxy to be fenced in, and would carry the stream twice. Instead it is such a
browser's only neighbor, and answers its tracker requests from its own beacon and clock.

## What it costs, at 9cda584, one run each

- A channel takes 41 kB at a tracker (200 opened from one Chromium). It now takes 1 kB: see [strangers.md](strangers.md#attackers-who-have-the-link).
- `mixcast view` peaked at 10.7 MB, and at 14.4 MB once a browser had called it and OpenSSL had started.
- Chromium refused a page's 501st connection, although all were closed. With a large buffer allocated after every 50, as `peer.js` does, it made 1,500.

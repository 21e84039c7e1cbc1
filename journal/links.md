# Links: the handshake and the cipher

**Problem.** Every packet between neighbors must be authentic and private, at under 1% of a viewer's core (700 packets
a second each way) and within two cores at the origin's 1 Gbit/s (about 100,000 packets a second). Strangers dial each
other all the time, a joiner waits for it, and a simulation holds 200,000 of these tables.

Figures: a shared 32-core AMD EPYC VM, one run each, `build/bench/link_bench` as added in "link: benchmark of sealing and
handshakes". The rival ciphers, the memory and the table search were measured with a throwaway loop.

## Cipher

| to seal | 40 bytes | 1,200 bytes |
| --- | --- | --- |
| **libsodium ChaCha20-Poly1305** | 0.63 µs | 2.27 µs |
| OpenSSL 3.0 ChaCha20-Poly1305, keyed for each packet | 0.84 µs | 1.58 µs |
| OpenSSL AES-256-GCM, keyed for each packet | 0.67 µs | 1.24 µs |
| OpenSSL AES-256-GCM, a context kept for each key | 0.47 µs | 0.98 µs |

Through `Links`, sealing 1,200 bytes takes 2.2 µs and opening 2.1 µs: 0.3% of a viewer's core, and 23% of one core at
the origin. OpenSSL would save 0.1 to 0.2% of a viewer's core, for a second crypto library in the process and, at its
fastest, a context for each key. Both budgets hold without it, so we kept libsodium. Later, 1,000 viewers on one machine made it worth changing to libsodium's AES-GCM: see [cpu.md](cpu.md#what-is-left).

The simulator's stand-in seals and opens in 30 ns together.

## Handshake

These were weighed on paper, not built:

- *QUIC or DTLS* bring their own timers, clocks and sockets, and more bytes on each packet than our 21.
- *Noise IK*, as in WireGuard, needs the callee's whole key in advance: 32 bytes in every contact that is passed around, not 8.
- *Cookies only under load*, also as in WireGuard, save a round trip. But a forged hello would then cost a key exchange
  and draw a larger reply, and the path that matters in an attack would be the one least used.

We chose Noise IX behind a cookie that is always asked for: two round trips. It costs 414 µs for both sides together
(3 µs with the stand-in). Finding a slot is a linear search: 64 µs in a full table of 8,000.

## What we got wrong first

- Callers that never finished, from as few as four addresses, could hold all 32 slots, and the owner could neither see them nor
  dial. Allowing answers only half of the table fixed that, but made 14 of 30 honest callers in a burst wait for a
  resend. Now an overdue answer gives way to a dial.
- A dial was bounded to three addresses *at a time*, so forged punches could keep it alive for ever. Now it is three in all.
- We aimed for under 6 KB for a table of 32. It takes 6,192 bytes, of which the slots are 168 each.

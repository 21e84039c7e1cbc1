# The field, the generation and the datagram

## Field

| Option | Chance that a useful-looking packet is useless | Kernels |
| --- | --- | --- |
| GF(2) | about 1 in 2 for the last packet | XOR |
| **GF(2^8)** | about 1 in 256 | ISA-L, in Debian |
| GF(2^16) | 1 in 65,536 | none maintained; twice the coefficients |

These are arithmetic, not measurements. With seven blocks a segment, GF(2) would need about 1.6 extra packets, or 23%, and
each miss costs a round trip. At 1 in 256, dependence is rarer than the network's loss.

One trap: a relay that mixes its *reduced* rows cancels the newest one once in 256 times **a hop**, which would nearly double
the loss. So `Generation` keeps rows as they came, mixes them with non-zero factors, and eliminates only the coefficients.
`DecodesThroughRelaysThatMixBeforeTheyCanDecode` holds it to that.

## Generation

A segment is one generation, and ends when the input goes quiet: normally one frame ([cutting.md](cutting.md)). Filling is
then about 1 ms of the age, where a 100 ms segment would spend 67 to 100. The price is a signature check and 76 bytes for
each frame, and that a spare packet would be 14% of a segment, so ordinary frames get none. A keyframe is about 35
blocks. Anything over 62 KB is cut in two, which keeps coefficients under 5% of a packet.

Spares for large segments, simulated on finals ([tuning.md](tuning.md)): one for 11 blocks was 7 ms *slower* at p99 than one
for 30, and 0.8 points more redundant. The extra packets lengthen the queue behind the keyframe, which is the tail.

## Datagram

We began with 1,232 bytes, which no path fragments. Then 1,000 real viewers saturated 32 cores, and a datagram turned out to
cost the same whatever its size ([cpu.md](cpu.md)). At 1,452 bytes (088e7cf) a frame is 7 packets instead of 9. With fewer
statuses in the same commit, overhead fell from 16.2% to 14.0% (simulated finals, seed 1). Smaller paths now depend on fragments.

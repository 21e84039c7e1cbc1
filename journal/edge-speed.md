# More viewers for an edge's core

## The problem

At 2f768ab7 an edge reached 15% of a core's limit by data channel, and 24% by HTTPS. The limits are one cipher, one copy and a long send: 1.85 µs for a packet, and 0.14 cores for 450 streams.
A profile put the rest down to a system call, a key expansion, a coroutine's wakeup and several copies for each packet or frame.

## Method

[The rig](unlanded/edge-rig.patch) runs a real edge on one core behind a veth, with 2.5 Mbit/s of video. Its CPU includes the kernel's receiving. The machine was a shared Xeon VM at load 50 to 100, so **these are not figures of a quiet machine**.

    rig.py --settle 3 --measure 3 https:count=450,ramp=1
    rig.py --settle 4 --measure 3 phones:count=150,ramp=1

## HTTPS

| 450 streams | Cores | Median age, ms | Memory, MB |
| --- | --- | --- | --- |
| 2f768ab7 (one run) | 0.57 | 23 | 90 |
| nginx, one request for each 100 ms (one run) | 0.34 | | 23 |
| **Now:** one loop writes all, gathers frames, and seals the records itself | **0.182; 0.184** | 91 | 44 |
| Without gathering | 0.299; 0.301 | 20 | 44 |
| With OpenSSL's records | 0.324; 0.328 | 93 | 102 |
| With [Intel's AES](unlanded/wide-aes-on-x86.patch) | 0.149; 0.154 | 91 | 48 |

Of 2,500 who came in 10 s, one core admitted 1,531 and used 0.77 of itself. With Intel's AES it was 1,730. One run each.

- **Gathering costs 70 ms**, so it begins at 100 streams a thread. It goes by their number and not by the load: a load that gathering lowers would switch it off again.
- **Clock frames never wait**, since a page measures its line by them.
- **The row with OpenSSL's records overstates that gain.** That path copies each write twice more than it must. A prototype without those copies took 0.22 on another machine. TLS 1.2 and ChaCha20 take that path.
- **Intel's library is not used.** It exists only for x86, so it would need a second path or end the builds for ARM. OpenSSL 3.5 has the same instructions.

## Data channels

| 150 phones | Cores |
| --- | --- |
| None of the four | 0.48; 0.52 |
| **All four** | **0.37; 0.41** |
| Without UDP GSO | 0.47; 0.49 |
| Without the filter for SACKs | 0.44; 0.46 |
| Without kept keys for the inner cipher | 0.38; 0.41 |
| Without a receiver's packets in a row | 0.37; 0.41 |
| All four, and Intel's AES | 0.29; 0.33 |

The clients had two cores here and were starved, so in all rows many played under 90% of the video. With five cores, 297 of 300 played on at 0.69 cores. Of 500, a core admitted 332, and 298 of those played throughout. **The aim of 600 is missed by half.**

- **Kept keys gain nothing with OpenSSL 3.0.** Its cost for each call eats what the expansion saves. They pay only with Intel's library.
- **The order gained nothing here**, since all phones had the same rank in every lane, and the socket sorts 128 datagrams by receiver. It is for shards whose lanes have different receivers, which was not measured.
- Trains begin at 20 streams, since a queue that drops before the kernel cuts a train drops all of it.
- The next in the profile are recoding (7% of the core, at 300 phones), and `Auction::find` with `Supplier::offer` (4%). A prototype gained 18% by uncoded blocks for those who take all lanes, with an index of places, and part of 12% by reading the socket in turns. Neither is built.

## On a quiet machine

Release 2f768ab7 and dd63d6cd in turn, four times, on 32 idle AMD EPYC cores. The edge had one core, the load had 16, and the stream 2.5 Mbit/s. Steal was at most 0.25 s in a run of 81 s. A client is served if it gets 90% of the video.

| Load | 2f768ab7 | dd63d6cd | Gain, by the medians |
| --- | --- | --- | --- |
| 450 HTTPS streams: cores | 0.47, 0.60, 0.60, 0.58 | 0.20, 0.18, 0.20, 0.20 | 3.0 |
| 2,500 streams offered: served | 639, 606, 563, 478 | 1,322, 1,452, 1,442, 1,162 | 2.4 |
| 150 data channels: cores | 0.53, 0.51, 0.65, 0.54 | 0.42, 0.36, 0.43, 0.43 | 1.26 |
| 500 channels offered: served | 210, 190, 185, 168 | 304, 300, 273, 280 | 1.55 |

So the 1,531 streams of the busy machine's single run were too kind, and two of four runs miss the aim of 1,400. The median delay of 450 streams rose from 22–25 to 84–89 ms, and the p99 of the overloaded channels from 283–379 to 326–526 ms.

## Not done

Eight cores, a real network card, MediaMTX, sealing a body once for all shards, and keeping on HTTPS whoever serves nobody.
The simulator still charges 11 µs for a packet, where an edge now takes about 8, and 4.6 Gbit/s for a core's streams, where it now sends about 6.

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
| With Intel's AES | 0.149; 0.154 | 91 | 48 |

Of 2,500 who came in 10 s, one core admitted 1,531 and used 0.77 of itself. With Intel's AES it was 1,730. One run each.

- **Gathering costs 70 ms**, so it begins at 100 streams a thread. It goes by their number and not by the load: a load that gathering lowers would switch it off again.
- **Clock frames never wait**, since a page measures its line by them.
- **The row with OpenSSL's records overstates that gain.** That path copies each write twice more than it must. A prototype without those copies took 0.22 on another machine. TLS 1.2 and ChaCha20 take that path.
- **Intel's library was left out at first**, since it exists only for x86. [The second pass](#the-second-pass) took it in.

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

## The second pass

A profile of 200 phones, with Intel's AES, in shares of the edge's time: the kernel's sending 21%, its receiving 20%, mixing 8%, both ciphers 8%, the queue's heap 4%, allocation and copies 7%, `Auction::find` 3%.

**Why kept keys and trains had shown nothing.** OpenSSL's cost for each call hid them, and the busy machine hid the rest: the same binary took 0.67 to 3.0 cores for a Gbit/s within an hour. The load generator was not the limit; it needs 0.7% of a core for each phone.
So all figures below are from 32 idle EPYC cores, by `bench/edge_rig/quiet.sh` of the rig's patch, with b2691eab and the new code in turn, three times.

| 300 phones offered, six edges side by side | Cores for a Gbit/s | Its own gain, by the medians |
| --- | --- | --- |
| b2691eab (18 runs; it admitted 228 to 277) | 0.93 to 1.15 | |
| **All five** | **0.63, 0.63, 0.64** | |
| Without Intel's AES | 0.80, 0.86, 0.77 | 21% |
| Without uncoded blocks for those who take all lanes | 0.75, 0.75, 0.78 | 16% |
| Without the gateway's way past its outbox | 0.64, 0.69, 0.72 | 8% |
| Without the auction's index | 0.66, 0.66, 0.69 | 5% |
| Without the queue's way past its heap | 0.65, 0.62, 0.67 | 3%, within the noise |

| One core | b2691eab | Now |
| --- | --- | --- |
| 900 phones offered: served after 15 s | 124, 172, 286 | 386, 416, 394, at 0.60 to 0.64 cores |
| 3,500 streams offered, and the refused keep trying: served | 1,114, 1,427, 1,328 | 1,450, 1,517, 1,466 |
| 450 streams: cores | 0.19, 0.22, 0.22 | 0.17, 0.18, 0.17 |
| nginx, 450 clients that ask every 100 ms: cores | 0.41, 0.41, 0.45 | 0.40, 0.38, 0.46 |

- **Admission lagged.** `CpuBudget` began from the old cost of a channel, and forgets that in ten seconds. It now begins from the new one.
- **The queue forgot its sends** after 12,768, which is 0.07 s at 600 phones, and searched them all for each loss. An edge now remembers 300 ms, chained by link. The rig has no delay, so only a unit test shows this.
- **Sealing a body once for all shards** was not built: hashing is under 1% of a shard's time.

The rows without a change came from temporary switches, which are gone.

### Eight cores

| | b2691eab | Now |
| --- | --- | --- |
| 12,000 streams offered: served | 8,340, 8,065, 7,578 | 8,510, 7,247, 8,216, at 3.7 to 3.9 cores |
| 3,600 phones offered: admitted; served | about 2,000; 6, 1,678, 1,947 | about 2,000; 1,191, 1,125, 1,375 |
| The phones' age, p99 | 0.5 to 1.4 s | 3.7 to 4.9 s |

**The phones fared worse than before, and a Gbit/s cost twice what it does on one core.** The rig is suspect: all eight shards sent through one veth queue with one receiving thread, and the streams reached the share of the 40 Gbit/s that the edge was told.
Wrong guess: Intel's library writes one global variable at every call, but four threads seal as quickly as one (about 0.22 µs).
`quiet.sh long` has a queue for each core, 100 Gbit/s, and 30 s for admission to settle. It ran on a quiet machine of 32 cores, old (b2691eab) and new in turn, three times. Its edges on eight cores had 22 s to settle.

| | Old | New |
| --- | --- | --- |
| One core, 900 phones offered: served of admitted | 329 of 330; 329 of 330; 311 of 312 | 551 of 570; 523 of 524; **409 of 512** |
| Their age, p99, ms | 393, 434, 320 | 255, 266, 950 |
| Cores used | 0.73, 0.80, 0.72 | 0.68, 0.74, 0.88 |
| One core, 3,500 streams offered: served | 1,828; 1,829; 1,719 | 1,945; 1,914; 1,887 |
| Eight cores, 3,600 phones offered: served of admitted | 1,868 of 1,886; 1,941 of 1,948; 1,979 of 1,989 | **2,403 of 3,037; 2,272 of 3,051; 2,558 of 3,026** |
| Their age, p99, ms | 351, 374, 356 | 328, 341, 354 |
| Gbit/s sent; cores used | 5.4 to 5.6; 5.6 to 6.0 | 8.4 to 8.5; 5.9 to 6.0 |
| Eight cores, 16,000 streams offered: served | 7,888; 7,107; 7,190 | 8,487; 7,839; 7,376, at 3.1 to 3.4 cores |

The ages of seconds are gone, so they probably were the rig's. By the medians, one core serves 1.6 times as many phones as before, and eight serve 1.24 times as many. Every admitted stream was served.

- **The aim of 600 channels on a core is missed:** 409 to 551.
- **The aim that eight cores serve six times as many is missed:** 4.6 times for channels and 4.1 for streams, by the medians. A Gbit/s of channels costs 0.70 to 0.72 cores on eight, and 0.44 to 0.61 on one.
- **The new edge admits phones that it does not serve, which the old one hardly did.** On eight cores 15 to 26% of them got under 90% of the video, against at most 1%. On one core it was 3, 0 and 20%.
  The next section traces that.

### Who was not served

The rig now says why each phone fell under 90% (`quiet.sh why`). It ran on 32 cores, with `CpuBudget`'s old starting cost (0.0025) and the new one (0.0018) in turn, three times.
**The host was not quiet:** it stole 38 to 176 core-seconds in each run of 93 s. So these runs show causes, and no capacity.

| One core, 900 offered; six runs each | Old cost | New cost |
| --- | --- | --- |
| Admitted after 28 s | 351 to 458 | 354 to 499 |
| Admitted only during the 4 s that were measured | 2 to 49 | 0 to 51 |
| Played under 90%, since their delay grew by about 0.5 s; none skipped | 0, 0, 1, 2, 9, 50 | 0 to 1 |
| Overload | none | Once 252 of 451 fell 1.9 s behind. Once 79 of 499 skipped most video, and the rest played on. |

- **The rig counted two kinds of phone that lacked nothing.** Admission goes on for over 20 s, as the cost's mean settles, so some came too late to play 90% of the window. And a phone that raises its delay by 0.4 s plays a tenth less.
- **On eight cores, the second kind was most of it** in the two runs with the least steal: 1,952 of 2,774 and 1,510 of 3,041 phones. They decoded 97 to 100% and skipped nothing, by the medians. They were spread evenly over the edge's shards,
  but not over the clients' threads (from 0 or 1 to over 120 each), whose longest turns took 194 and 330 ms. The quiet runs above fit that: 8.4 Gbit/s is the whole stream for every admitted phone, at the 2.76 Mbit/s that one costs.
- **The overloads are real, and come after admission.** With about the same viewers, a core's busy share wandered between 0.47 and 0.97. The edge admits up to 0.7, so a core that gets over 1.4 times slower cannot serve them.
  On four and eight cores that happened with either cost: on eight, phones skipped or left the edge in three of six runs, two of them with the old cost.
- **Wrong guess: the lower starting cost.** It only sets how soon the edge reaches 0.7. Both overloads on one core had it, though, and six runs cannot rule out a small part.

Nothing was changed. Remembering the worst cost for a minute would not have helped: before the worse of the two overloads, no sample had shown the core busier than 0.72.
Next: run `quiet.sh why` on a quiet host. If a slower core is to cost nobody, the edge must refer its newest viewers to another edge before it is late, which it cannot do today.

## One core, against 2f768ab7

`edge_bench 1 500 0` and `edge_bench 1 0 1200` ran side by side, on 16 cores each of a quiet 32-core machine, with the two versions in turn. All who were admitted played on.

| Offered | 2f768ab7: served | Cores | a6638df6: served | Cores |
| --- | --- | --- | --- | --- |
| 500 data channels | 182; 168; 195 | 0.68 to 0.76 | 459; 428; 440 | 0.64 to 0.70 |
| 1,200 HTTPS streams | 74; 73; 78 | 0.67 to 0.70 | all, three times | 0.52 to 0.61 |

That is 2.4 times the channels, by the medians. The old edge's streams show [its overload](edge-overload.md), and not what it can carry: the clients filled their 15 cores, probably by retrying. The new edge's limit for streams was not reached.

## Keeping on HTTPS whoever serves nobody

Simulated: 30 phones behind symmetric NATs, on the arena's cellular lines with 0.5% or 2% loss, against the same phones without UDP. 100 s, 14 runs each way.

| | Data channel | HTTPS |
| --- | --- | --- |
| Bad minutes, mean (worst run) | 1.0% (3.4%) | 1.6% (6.3%) |
| Played behind live | 2.49 s | 2.74 s |
| Mean kbit/s, where the edge affords 480p; 720p | 1,210; 2,410 | 1,180; 1,930 |
| The edge's bytes for each played, likewise | 1.35; 1.24 | 1.17; 1.14 |

**Not built.** It would save three quarters of their CPU at the edge, and 8 to 13% of their bytes. But the stream climbs later and glitches more, these phones are the worst class already, and one that has left the mesh cannot be given to a viewer with an open port.
Machines are 4% of an organizer's bill. It is worth another look once the stream climbs as well as the mesh does.

## Next

- A real network card, and MediaMTX on the same machine.
- A quarter of a channel's cost is the kernel's receiving of SACKs, one for every second packet, before the socket's filter drops them. Only XDP or RTP from the edge would end that.
- The rest is flat: no function has over 3%, and most of it is cache misses on a receiver's state.
- When receivers are slow, parked pushes pass through the heap at every tick. That was a fifth of the time in one overloaded run.

The build that gave each change's own gain, with a switch for each, is `unlanded/edge-speed-switches.patch` (against e6c49c1f).

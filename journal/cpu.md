# A viewer's CPU, and a machine that runs out of it

**Problem.** The first run of 1,000 real viewers on one 32-core AMD EPYC VM filled it at about 750 viewers, and the mesh
collapsed: 31% on time, at 2.3% of a core a viewer and 8.4 cores for the lab (c38a6ed, 34 s, a 10 s ramp).
Every figure below is from a single run.

**Where it goes.** The simulator runs the same protocol for 0.15% of a core. A real viewer woke about 480 times a second,
each time with cold caches. With batching, `perf` shows 33% in the kernel, about 27% in libsodium (signatures 16,
ChaCha20-Poly1305 10), 10% in libc and 3% in ISA-L. No function has more than 5%.

## Turns instead of wakeups

While datagrams flow, a viewer sleeps on a timer alone and then handles all that has come (`host/batcher.h`). The price,
simulated for this decision (1,000 viewers, 46 s, light churn; the simulator does not otherwise model turns):

| turn | decode p50 | p99 of settled viewers |
| --- | --- | --- |
| none | 201 ms | 347 ms |
| **4 ms** | 210 | 355 |
| 8 ms | 230 | 412 |
| 8 ms, but 2 for viewers who feed other relays | 216 | 371 |
| 12 ms, but 4 for those | 243 | 404 |

Keeping the top of the trees prompt bought nothing over one pace for all. Turns of 6 ms for most took a viewer from 2.5-2.7% to
2.3%, and the lab from 1.8 cores to 1.1, since its forwarder has nobody to wake (200 viewers, shared machine).

That was not enough. With turns of 4 to 8 ms, `finals.toml` kept every promise once (c9ae5eb with batching: 2.01% a viewer,
26 cores busy, decode p99 about 770 ms, from one 5 s episode in a run otherwise near 380). The next run (27821f6) lost 1 to 3
cores to the hypervisor, collapsed at the end of the ramp and stayed down for 70 s: 79% on time.

## Why overload fed itself

It can be had cheaply: `taskset -c 27-31 mixcast-lab run` with 235 viewers is like 1,500 on 32 cores. On a full machine
each process gets an equal share, and the origin needs twice a viewer's. It was runnable but waiting 91% of the time, so the
whole stream was late; viewers answered with repairs, searches and handshakes, which took more CPU. Three changes:

- **Priority.** Origin and trackers lower their nice value by 10, where they may.
- **Longer turns.** A turn grows with the wait for a core, up to 16 ms, and the pacer sends that far ahead.
- **Strain.** A viewer whose datagrams lie unread is slower to blame its suppliers (`mesh/lag.h`).

| viewers, cores | priority | longest turn | strain | on time | CPU a viewer |
| --- | --- | --- | --- | --- | --- |
| 215, 6 | no | 8 ms | no | 60% | 1.72% |
| 215, 6 | yes | 8 | no | 100% | 1.69% |
| 235, 5 | yes | 8 | no | 100% | 1.26% |
| 235, 5 | yes | 20 | no | 88% | 1.20% |
| 235, 5 | no | 20 | yes | 84% | 1.12% |
| 235, 5 | yes | 20 | yes | 100% | 1.12% |
| 235, 5 (f7cd5e7) | yes | 16 | yes | 100% | 1.45% |
| 187, 6 (f7cd5e7) | yes | 16 | yes | 100% | 1.61% |

These ran for 28 s on a shared machine whose other load varied threefold, and most of all during the two runs at 88% and
84%. They show that priority is needed; the case for the other two is weaker. **Without the right to raise its priority, an
origin on a full machine still starves.** A viewer's peak memory was 7.0 to 7.4 MB throughout.

## Smaller things

- GCC 12's `std::ranges::copy` moves const bytes one at a time. The functions that did so had about 4% of the samples.
- Signatures cover a digest. For a frame, SHA-512 took 23 µs and a copy, BLAKE2b 17, and Nettle's SHA-256 takes 6.
- **Wrong guess:** that link-time optimization and static libraries would help. Side by side in one run: 1.85% against 1.83%.
- Linking at a fixed address gave 1.71%, probably because processes then share branch predictions. It helps only where many
  viewers share a core, and gives up address randomization, so it was dropped. A huge page for the heap added nothing.

## Hostile viewers on a full machine

`hostile.toml` at a delay of 4,000 ms collapsed with 1,000 real processes, and never in the simulator, which spends no time on
cryptography. 190 viewers on 4 cores, for 40 s, collapse too. `perf` and counters in each viewer showed three loops:

- **Seals.** We had guessed that a viewer passes on one lane. It checked 80 to 100 rows' signatures a second, and more when late,
  since segments then stay unverified. Now it checks one a segment ([poison.md](poison.md)).
- **Searching.** Late lanes look broken, so everyone dialed: about an eighth of the CPU. A strained viewer now searches less.
- **Planning.** Each repair packet started a plan over all missing segments, and a long delay holds twice as many. Now there is
  one plan a turn, and a strained viewer rests after it.

On time in that run, on a shared machine, once each: 28% at b56abfd; 42% and 69% with one plan a turn and less searching; 91% with
the new seals, when it also recovered by itself; 92% with the rest, which is no clear gain, when it was still late at the end.
So 48 viewers a core are too many. 1,000 on 24 quiet cores kept every promise ([measurements.md](measurements.md)).

## What is left

Timers around each part, 110 viewers on a shared machine, before AES-GCM. Of 19.8 ms a second: the segments' signatures 3.2
(113 µs each, against 40 to 60 in a loop), the links' cipher 3.1, sending 3.0, receiving 2.3, output and events 1.6, ticks 1.3.
Variants ran side by side on the same cores, once or twice each:

| Change | CPU a viewer | Kept |
| --- | --- | --- |
| libsodium's AES-GCM for ChaCha20-Poly1305; Nettle's where there are no AES instructions | -3.6%, -5.7% | yes |
| Nettle's AES-GCM and SHA-256 | -2.6% | only SHA-256 |
| Turns of 5 ms | -1.6%, -2.9% | no: it adds delay |
| Static libraries | -2% to -3% | no: they miss security updates |
| Those, at a fixed address | -5% to -8%; -3% with 1,000 viewers | no, as above |
| Link-time optimization; prefetching a viewer's state on waking | none | no |
| Schnorr signatures by libsecp256k1, in a loop only | 53 µs against 61 | no |

`finals.toml` went from 1.99% to 1.90%, on different VMs. A saving shows less than it is, since turns shorten as the machine empties.
**We wanted 1.5%, and missed it.**

## The simulator at 200,000

`mixcast-lab sim scenarios/finals.toml --viewers 200000` (27821f6, 32 quiet cores) was stopped after 187 s, at 21 of 150 s,
with everyone joined and 16.7 GB in use. The last simulated second took about 2.2 ms of CPU a viewer. At 1.9 to 2.2 ms, the
whole run takes 27 to 30 minutes: a projection, with no margin. 20,000 viewers took 80 KB each.

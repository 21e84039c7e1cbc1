# Every promise, and what was checked

Viewers' reports, pools of edges, HLS as an input and the input log had met only their authors' tests. Someone who wrote none of the code listed [what the documents promise](#the-promises),
used the real programs by the manual, and compared what clients got with that list.

## The method

Servers, etcd, edges, viewers, FFmpeg and Chromium were real processes. Each feature was taken through an End, a restart, a reconnect and a failover.

- **Recordings.** Every picture and frame of audio of the source was unique, so an export could be read back as runs of frame numbers, such as `240-479 240-779`.
- **HLS.** FFmpeg cut the segments beforehand. A small server listed them by the clock, and lagged, failed or renumbered on demand.
- **Reports.** Twenty clients followed [the specification](../docs/spec/reports.md), and summed the seconds that a server had acknowledged.
- **Disks** were small tmpfs mounts.

The first pass ran on b2691eab. Most cases ran once. The machine had a load of 50 to 130 on 32 cores, and its host often took 30 to 60% of them. **So the verdicts are about bytes and answers, and hardly any is about time.**

## What broke

| Promise | Fault | Outcome |
| --- | --- | --- |
| O7 | A start on a full disk deleted the input log. End was 200, and the export succeeded with 73 of 360 pictures | Mended, and checked |
| O7 | A disk that was full for 3 s during a backlog cost all of it at a later crash: 73 of 420 pictures, without a word | Mended, and checked |
| K4 | A playlist that was one segment old for 3.5 s, or was renumbered, passed for a restart. The export had 4 to 8 s twice, and succeeded | Mended, and checked |
| K5 | An outage of 10 s cost five segments that were still listed | Mended, and checked |
| K6 | A crash cost a fetched segment of 6 s. A segment that was logged as lost did not fail the export | Mended, and checked. A crash now cost 0.2 s |
| K4 | Lower variants were encoded anew at each failover, and wholly if they had half the frame rate | Mended, and checked |
| X4 | A start between the writes of two playlists left the top rung a hole of 6 s, so the export failed | Mended, and checked |
| K5 | A playlist that turned into video on demand lost its last segment | Mended, and checked |
| K8 | With `--carry`, End stayed 202 after any failover | Mended, and checked. One variant then lacked part of a segment at the seam. The export now names that, and fails |
| K2 | Outside the mesh's share, the fallback played on through the End and before the next start | Mended, and checked. It stopped 24 s after the End |
| M3 | A server that was away at the End, or had lost its disk, gave a part of the report as the whole: 89 of 349 s | Mended, and checked. It now says `"complete": false` |
| M2 | After 10 s away, a server's `viewer_s` was 184 beside a `played_s` of 490 | Mended, and checked |
| L1 | A server that froze for 20 s while `mixcast-ingest` started then exited | Mended, and checked |
| Q1, R1 | A segment that had waited over 5.5 s for its receipt was announced with every rung empty (three runs) | Mended. The outside check has not shown it since |
| O10 | The first fix for the full disk kept a server with `--oldest-gives-way` from starting | Mended, and checked |
| X4 | An End between the writes of two playlists left the top rung a segment short, so the export failed | Mended, and checked |
| R1, R2 | A ladder's keyframes came three pictures apart, across the end of a slot. Rewind then lacked part of a picture (once) | Mended since |
| B7 | A server that returned from a cut said "ended" for 10 s of the next event (once, starved) | Mended since |
| F2 | Replicas that were drained and stopped stay in the list of edges | Mended since |
| M2 | One page counted as a peak of two. A page that stays open at the End has its last minute in no report | Mended since, for a page that stays until the next event |
| K2 | Outside the mesh's share, an expired ticket, or one in use, keeps the fallback | **A limit**, now in the guide |

Nearly all of the losses lay in two places. One was the input log's own failure, which its tests had never caused. The other was the HLS input, whose tests had a packager that wrote all playlists at once and never went back.

## What held

| Promises | Check |
| --- | --- |
| O7, X1, X6, A6 | 15 cases by RTMP, SRT and UDP: a crash with a backlog, four more crashes during the start, the same clip twice, three encoders in one backlog, an event that lay wholly in the log |
| The same, S9, S10 | 14 random days of three events, most with a pair. Servers were frozen during clips, and then woken, stopped or killed. Every export had just its clips, and succeeded. `bench/random_days.mjs` runs such days |
| R1 to R4, T5 | Rewind equalled the export across breaks, a crash, two failovers with an empty disk, and the next event. It left out the paid part of an event |
| U1, U2, U4 | Four days of 2f768ab7: open, crashed with `--transcode`, and a pair with and without a failover. Old and new programs gave the same 30 lists and exports. Each went on with its link, settings, credentials and revocations |
| U3, F6 | A new edge and viewer named the old origin's version. So did an old viewer; an old edge says only that no tracker answers |
| A1, A2, K3 | The delivery's settings outlasted the loss of etcd and of one disk together. Nine bad values changed nothing |
| M2, M3, M5 | Played seconds were exact through a failover, restarts and a second event, and within 2% when an edge was killed, stopped, paused or drained. A report without a ticket got 403 |
| M7 | The ratio was 0, 0.38, 0.71 and 1 with 0, 3, 6 and 7 streams, 0.78 with rewind alone, and 0 again |
| F1 | Of 1,000 TLS callers at once, 107 were admitted and 893 got a 503 that named the other edge. None was hung up on |
| F2 to F5, E3, E5 | Revocation of a replica and of a pool, in a break, after restarts and failovers, and with tickets. Two edges under one name. `/readyz` through a day. Both ends of a drain |
| K4, K5 | Timestamps that wrap or count from 1970, audio apart, an audio-only variant, low-latency tags, gzip, an ad with other PIDs, a hung request, a silent track across a failover. No secret of the URL was in the log, the API or a command line |
| K7, K9 | hls.js and Shaka got the packager's hash for all 173 segments, and did not stall when the primary was killed or frozen |
| K1, K2 | The fallback began and ended with a break, an End and the next event. A forged ticket got none |
| V1, N1 | Packed MPEG-TS with filler, and with spoiled stuffing, null packets and headers: no viewer played a wrong byte, in a ladder and behind an edge too |
| N2 to N4 | Five desks behind a real NAT took 1.0 to 1.2 copies. None skipped when the in-house edge was frozen, drained or revoked, or two desks froze. A desk with no ticket, a forged or an expired one got nothing |

## Random faults from outside

The outside check has three stories for the seams between events. The aim was 20 fresh seeds of each.

| Story | Seed 70711 | Fresh seeds | Held | Inconclusive | Broke |
| --- | --- | --- | --- | --- | --- |
| An old End meets the next event | Held | 20 | 6 | 14 | 0 |
| Gaps in both inputs | Held | 17 | 2 | 15 | 0 |
| Faults in the breaks | Broke once, and was inconclusive three times | 14 | 0 | 13 | 1 |

The runs are of several builds, from b2691eab to 83bd936d. Both that broke did so by A3 alone, once the check was corrected: changes got 503 because etcd did not answer in time.
etcd was probably starved, which the check does not measure, but that is not shown. In no run did an export that succeeded have wrong, missing or foreign frames.
Two runs had a listing that timed out, at the same moment, and in four an End was not confirmed within 45 s. One of those named an unproved seam, which is a known false alarm.

On 83bd936d, with all of the fixes above, four HLS cases and the LAN with tickets held again. Three days of gaps broke no promise, though two count as inconclusive. Seed 70711 was starved, and broke only A1 and A3, while etcd answered late.
The scripted day of three matches ran three times, and was starved each time. In the last run 3 of 10 viewers lost frames at a handover (S4), and most missed V7 and V8.
In the run before it, the viewers' gaps fell at the same instants as the origin's own lines, which points to the machine. **No run shows that the last changes to the mesh keep V7, V8 and S4 on real processes.**

A run is *inconclusive* if the machine starved it. Those were still read for wrong answers, and gave four of the finds above. At first two ran at once, beside other cases, which starved them further.

### The check was wrong about "ended"

Seed 70711 of the story with faults in the breaks broke B7: a playlist "says that the event has ended". The record shows why:

| Time | What happened |
| --- | --- |
| 79.36 s | A client asks a server that has just taken over. It has too few chunks, so the request is held, as [the guide](../docs/hls.md#the-playlist) says |
| 80.15 s | The organizer asks for the End |
| 80.66 s | The answer has `EXT-X-ENDLIST`. Its last chunk ends with frame 2,324, the last that the encoder sent |

That answer is true. The check judged it by the time of the request. [An earlier correction](changed-tests-7.md) excused every answer that came after the End was asked for, which would also pass the *previous* event's playlist.
Ours excuses it only if its last chunk has this event's frames. In `hls()` of the readers' judge, the check for "ended" is passed over if:

```python
(own := j.open_show(t)) and (own['end_asked'] or FOREVER) < e['done'] and frames[-1:] and frames[-1] and j.show_of(frames[-1][0][0]) is own
```

Of 13 records judged both ways, that cleared the complaint in five, and kept it in the one that is listed above.
With the previous event's playlist put into that very answer, the copy complains again.

## Not checked in the first pass

- Any promise about time under load: V7, S1, K1's seconds, and what a rush costs those who watch.
- G1 to G3, M1's agreement between the badge and Prometheus, M6, and the report beside 200 real clients.
- Browsers in a LAN, and an in-house edge with a pair or with tickets.
- Power cuts, WHIP, files as input, stages, relays, cues, Firefox, Safari and phones.
- The outside check's other stories. A promise that this entry does not name was judged only by those above.

## The second pass: every story and every reproduction

It ran on 7a86c480, on six cores. The outside check has 75 stories, and there are 315 scripts that each reproduce an earlier bug. The host took 5% of those cores at first, and 40 to 56% in the last half hour.

| Runs | Held | Starved | Broke |
| --- | --- | --- | --- |
| 80 of the outside check, on seeds 94001, 94002 and 70711 | 65 | 15 | 0 |

No starved run had a wrong byte, a lost frame in an export or a false End. They had late pictures, and settings that were some seconds old while etcd answered late.
mixcast raises its own priority and etcd does not, so etcd starves first. That explains the first pass's breaks of A3.

| Scripts | Outcome |
| --- | --- |
| 279 | Held |
| 4 | Held, once their triggers were [corrected](#scripts-that-no-longer-reached-their-trigger) |
| 8 | Broke beside many others, and held with fewer. Seven play in Chromium, and one has 32 viewers behind two relays |
| 8 | Small arenas. They broke on real processes while the host took over 30%. In simulation seven hold, and [one does not](#two-small-edges-are-worse-than-in-the-release) |
| 3 | Broke twice in Chromium, while the host took 23 to 47%: two with a late first answer, and a pair's replay |
| 1 | An export with `--event` lacked the last 2 of 360 pictures, and succeeded. Six more runs held, as did 14 in which the standby was frozen for up to 1 s around the End. It is in [open bugs](../docs/open-bugs.md) |
| 9 | Could not run. They write protocol 6's datagrams by hand, and get no answer |
| 3 | Did not finish: two sweeps of 800 harsh events, and 30 exports that outlasted their encoder |

### Two small edges are worse than in the release

`scenarios/bad-days/edge-dies-in-a-crowd.toml` has 88 pages. These broke promise 3 on seeds 1 to 12, simulated. Each version was judged by its own lab.

| Version | Pages |
| --- | --- |
| Release 2f768ab7 | None on any seed |
| 7a86c480 | 4, 2, 0, 1, 2, 1, 11, 4, 14, 6, 1, 0 |

[The later rules for a full edge](a-full-edge.md) do not mend it. The commit that brought it on has not been looked for.

### Scripts that no longer reached their trigger

| Script | Why it could not run | Correction | Result |
| --- | --- | --- | --- |
| A break of 32 minutes | Under libfaketime, End was 202 and named lost input, even without the break | `FAKETIME_FORCE_MONOTONIC_FIX=0` | 270 of 270 pictures |
| A paid run without its marker | Paid runs have no marker now | It removes none | 0 of 134 paid segments served |
| A server that returns after the End | End is rightly 202 while that server is away | It takes 202 | Both export the whole match |
| One failed read while a standby catches up | The archive uses `pread` | That call fails | Both exports are whole |

### What a busy machine did

- **`nice` did not protect the check.** With `sched_autogroup_enabled`, it counts only within a session, so builds at `nice 10` took a full share. Seven of the first 11 runs were starved. With weight for their own sessions, the next 19 held.
- **A real-time process stopped every test for seven minutes.** It starved an `ip` command that held the kernel's network lock, so nobody could make a namespace.
- **A story takes about 0.9 cores**. All stories take 4,400 core-seconds, the scripts about 6,000, and 21 seeds of the three stories for the seams 6,500.

## The third pass: the final code

It ran on bcb13a73, on 30 cores, for 17 minutes. **The host took 35 to 70% of those cores throughout, so this pass says almost nothing about time.**
At first 25 stories ran at once, which was too many. Halving that did not lower the host's share.

| Runs | Held | Starved | Timed out | Broke unstarved |
| --- | --- | --- | --- | --- |
| 101, of all 75 stories, on seeds from 111001 and on 70711 | 7 | 93 | 1 | 0 |

Of the starved runs, 42 broke nothing. Most of the others had late pictures, needless takeovers, or settings up to 35 s old while etcd answered late. These were not about time alone:

| Promise | Story and seed | What the record shows |
| --- | --- | --- |
| X6 | Faults in the breaks, 111001 (1 of 2 runs) | **A wrong answer.** The primary was cut off 3 s after End was asked, and the encoder ran on. It exported frames 1,710 to 2,466 as event 3. Later both servers gave event 3 up to frame 2,425, and opened event 4 with frames 2,430 to 2,466. Every export succeeded. End had been asked at about frame 2,374, so nothing before it was lost |
| B6 | Three matches, 111001 | **A wrong answer.** After edges had missed chunks and the standby took over, servers numbered the same HLS chunks differently, by one, until the event ended |
| R1 | Faults in the input, 111002; gaps, 70711 | Rewind had segments whose bytes the check could not match with a published rung. In the first, which was read, `published` named no rungs for them, and the frames were the right ones |
| R1 | Faults in the breaks, 70711 (1 of 2 runs) | Rewind had 23 segments for which no server wrote `published`. That is a listed bug |
| S7 | Random faults, 111002; old disks, 111001 | 62 and 436 published segments were in neither archive under their numbers, after the primary came back with an old disk. The final exports succeeded, and the check found no moment missing. In the second, the primary had warned that it had one disk only |
| A6, X4 | Gaps, three seeds; killed at the End | End stayed unconfirmed for 45 s, or a whole export failed. The two that were read say that the partner has not been heard of |
| A4 | An old End, 111105 | Event 2 was open, as it should be, but no server was on air when the check looked |

Of the 315 scripts, 223 ran: nearly all of those about recordings, inputs, the standby, the API and edges.

| Scripts | Outcome |
| --- | --- |
| 207 | Held |
| 7 | Failed, and held with fewer beside them. In one of these failures, two published segments were on no disk after a cut and a lost disk. In another, WHIP's audio was 0.6 s early after a mute, twice |
| 2 | Failed three times, and 7a86c480 failed alike beside them, though it had held before. Chromium did not play a site with AC-3, and rewind had two segments without `published` |
| 6 | Failed in Chromium, four of them twice. Those four had held on 7a86c480. The two with a late first answer have not held in any pass |
| 1 | Did not finish: 30 exports outlasted their encoder |

Seven of the eight that failed then ran once more on the same programs, with nothing but the soak beside them and 22 to 29% stolen. All seven held, the site with AC-3 and the two with a late first answer among them.
So did `break_nemesis` on 111001, with 12% stolen. That points to starvation as the trigger, and mends nothing: the wrong export is still open.

**The aim for the seams is not met.** The three stories ran on 6, 7 and 5 fresh seeds where 20 were wanted, and all of those runs were starved.
In the second pass, seed 70711 held in two of them, and was starved in the one with faults in the breaks.

**Next.**
1. Mend X6. Start from `RunOn.*`, and add a standby that takes over between the End's request and its confirmation, while the encoder runs on.
2. Repeat this pass on a host that takes under 10%, with about one story for every two cores. Begin with the three matches, which have never run unstarved.
3. Find the commit that made two small edges worse than in the release.

## The promises

In brackets is the source: a file in docs/ or docs/spec/, *C* for [the contract](../docs/contract.md) (C1 to C5 are its promises), *design* for the project's aims, or *rule* for this:
a fault may cost time, but never a right answer, nor data that was confirmed or cannot be replaced. **Weak** means that a document takes part of it back. The promise stands all the same.

### Viewers
- **V1** A played segment is byte for byte the one published under its number. [design, C1]
- **V2** The output is just the bytes that `played` announces; events are JSON lines. [C]
- **V3** Each published number between a viewer's first and last is played, or reported skipped before the next `played`. [design, C1]
- **V4** Played numbers strictly increase. [design, C2]
- **V5** Nothing is over 6 s old when played. Weak: a queue in the encoder, a narrow line by UDP or stdin, a starved viewer. [design, C2]
- **V6** No moment plays twice, whoever publishes it. Weak: two encoders, or timestamps that begin again. [rule, failover]
- **V7** In any stretch of 30 s each viewer plays 99% on time, while 20% a minute fail, 30% come and go, or trackers are down. Weak: README, "browsers and phones" miss it. [design, C3]
- **V8** It loses at most 1% plus 3 s of picture in such a stretch. [C3]
- **V9** It gets a picture within 15 s while an origin and a tracker are up. [C3]
- **V10** A joiner plays within 4 s, or is told to retry in at most 5 s. [design, C4]
- **V11** A viewer is never silent for 4 s. [design, C4]
- **V12** Playback begins with a keyframe and its tables. Weak: `view`, if tables come on a timer. [C]
- **V13** With `--delay-ms` everyone settles at that delay. Weak: over 5,000. [C]
- **V14** `--max-upload`, `--no-upload` and `--min-delay-ms` are kept. [viewers]
- **V15** At most 20 neighbors, under 30% redundant packets, a schedule in 20 ms, and all this with 200,000 viewers. Weak: README, 20 is exceeded. [design]
- **V16** It survives NATs, a new address, IPv6 and a small MTU. [viewers]

### Origin and archive
- **O1** No number is published with two contents. Weak: two origins without `--partner`. [design, C5]
- **O2** An origin's numbers rise across restarts, with an old or empty disk too. Not asked when no disk, tracker, viewer or true clock is left. [design, C5]
- **O3** What is published is the input, with nothing left out while the origin runs, however late it comes. [C1, alerts]
- **O4** A segment is whole TS packets, at most 1 s, and a keyframe (flagged, IDR or recovery point) begins one. [C]
- **O5** A segment is synced before `published` and any push; a kept disk lists it, after a power cut too. [design, C5]
- **O6** A stored segment never changes. [design]
- **O7** Input is on disk within 0.4 s, even if it waits for a number, and a stop loses none. Weak: a large backlog; `--transcode`. [rule, recording]
- **O8** Once its faults end, a lone origin publishes again. [rule, alerts]
- **O9** Of two origins with one key viewers follow the later, and the other within seconds when it stops. [alerts]
- **O10** Nothing is deleted unasked. A full or failing disk stops the show, unless the oldest may give way; `--keep-mb` keeps the newest. Weak: it may take twice that. [archive]

### Exports and sites
- **X1** An export has only the input's bytes, in order, each moment once (of two encoders: if it exits 0). [C, joining]
- **X2** An export that exits 0 has no published segment missing or damaged; otherwise it writes all it has and names each hole. Weak: a loss that nothing is left to show. [rule, C]
- **X3** Nor does it end before what was published. [rule, C]
- **X4** The export of a whole archive exits 0, also while `broadcast` runs. Weak: "false alarms". [archive]
- **X5** A file has each frame and all sound once; `--from` and `--to` cut at the keyframes around them; breaks are closed up. [archive]
- **X6** `--event` gives that event and no other, on either server, and its number never changes, even after a prune. [archive]
- **X7** `--rung` gives that rung, by name, height or place, with every language in its own track; a file has the highest by default. [archive]
- **X8** A `.ts` keeps cues and data tracks, with their times. What an export leaves out, it names. [archive]
- **X9** `--site` writes a player and HLS with every rung and language, all of which decodes, and only into a new or empty folder. [archive]
- **X10** `archive takes` and `--take` give each server's input as it was read, and `--segments` an unused copy. [archive]

### Standby
- **S1** When the primary is killed, paused, cut off or loses its encoder, the picture is back in 3 s, also if etcd's leader dies too. Weak: without an exact splice. [C3, standby]
- **S2** The same when its disk hangs, or it reaches no viewer. [C3, standby]
- **S3** A fault of the standby, etcd or a tracker does not stop the picture (1.5 s). [standby]
- **S4** A handover loses no frame. Not asked of two encoders. Weak: slow disks. [standby]
- **S5** `handover` exits 0 just when it took place, and needs the key and a ready standby. [standby]
- **S6** A server that returns has caught up, to 1 s, before it acts or says 200, unless forced. Weak: with a wiped etcd. [rule, failover]
- **S7** A published segment is on two disks, unless etcd has recorded degraded mode, which the server then shows. [C5]
- **S8** After the loss of one disk every published moment is in an export, under whatever number. [rule, standby]
- **S9** Both archives come to list the same, and damage is mended from the partner. [standby, recording]
- **S10** Input that either running server got is recorded and exported, with no frame or sound lost or repeated at a splice; an unproved splice fails the export. Weak: a server cut off for 10 s from End on. [rule, joining]
- **S11** Once the faults end, one server acts and the other is ready, in two minutes. [rule, standby]
- **S12** An unfit server says "No fit server" and waits; `--force` puts it on air. [standby]
- **S13** An End that has reached etcd holds. The end of one input ends nothing while the other runs. Weak: if the standby is cut off. [failover]

### Edges and stages
- **E1** V1 to V12 hold with edges, and the loss of an edge excuses nothing. Weak: 2 to 4 s if its backup dies too. [C, edges]
- **E2** An edge can be added at any time. On SIGTERM it refers its viewers on, and exits in 2 s. [edges]
- **E3** A drained edge passes its viewers on, admits nobody, and its HLS and health are 503, until it is put back. [edges, api]
- **E4** An edge follows restarts and failovers, stays up after an End, and serves the next event. [edges]
- **E5** A revoked edge is dropped in 2 s, refers its viewers on and exits. An expired or foreign credential is refused. [edges]
- **E6** An edge keeps to `--upload-kbps`. When full it lowers quality, then refuses joiners, and goes on serving its viewers. Weak: open-bugs. [edges]
- **E7** Each stage has its own video, tickets, metrics and share by weight. One that ends, is drained or revoked leaves the others running. [edges]

### Ladders
- **Q1** A played segment is the version published under that number and rung: that rung's video, with all audio and data. [C, ladder]
- **Q2** The rung changes only at a switch point, with `switched` before it, and no frame is lost. `ladder` comes first. Weak: a narrowing downlink. [C, CHANGELOG]
- **Q3** `--rung`, `--max-height` and `--commands` are obeyed; only those who ask get `audio`. [ladder]
- **Q4** A viewer plays the best rung that its screen, downlink and the audience's upload allow. A rung that stops closes in 2 s, and its viewers move. [ladder]
- **Q5** A rung with other keyframes is recorded, not offered. The archive has the whole input. [ladder]
- **Q6** With `--transcode` the source passes unchanged, at most 1 s later, whatever befalls FFmpeg. [ladder]

### The HTTP stream
- **P1** Each segment or piece is signed and is the published one, in rising order, none twice, also after a failover. [http-stream, C]
- **P2** It begins with clock, beacon and route, then a keyframe at most 3.5 s old, and has a true clock every 250 ms. [http-stream]
- **P3** `from=N` resumes with N, at any server, for 5.5 s. [http-stream]
- **P4** `rung`, `max_height`, `was`, `switch` and `change` are obeyed; the rung changes at a switch point, with each segment once. [http-stream]
- **P5** It is as smooth as V7, and a handover costs it nothing. A segment of size 0 ends the event, and nothing else does. [C, CHANGELOG]
- **P6** A refusal or a leave has a reason, a time to retry and other edges. After `draining` video goes on for a second. [http-stream]

### HLS, browsers and relays
- **B1** A browser is a viewer, with V1 to V12, also without UDP. Weak: README, open-bugs. [browsers, page]
- **B2** HLS chunks are the encoder's bytes, cut at keyframes, in order, each with PAT and PMT first; a hole is marked. [hls]
- **B3** A chunk never changes, nor its place in the playlist. [hls]
- **B4** The safety net's `N` holds segment N. [safety-net]
- **B5** The page checks every signature, falls back as described, says when the event has ended, and goes on to the next. [browsers, api]
- **B6** All servers list the same chunks under the same names and numbers, in every rung, also after a failover or a quick restart. [hls]
- **B7** A playlist has three chunks or is 503; its target duration is steady; a master playlist has every rung and language. Weak: long keyframe intervals. [hls]
- **B8** Each SCTE-35 or ID3 cue is listed, and fired by the component, once, at its picture. Audio that stops never stops the picture. [hls, browsers]
- **B9** The page offers qualities, languages and captions; a phone uploads nothing unasked. [browsers]

### Rewind and replay
- **R1** A slice is signed for its name, and holds just that rung's published segments of its slot, from a keyframe. [past, C]
- **R2** Slices in a row have each moment once. One with a hole is not `final`; a final one never changes, at any server. [past]
- **R3** The head is signed, of the current event only, and covers `--rewind-s` up to two keyframes behind live; what it offers is served, through a failover too. [rewind, past]
- **R4** After the End the link replays the event, to its last segment, until the next begins. Weak: not after a restart. [rewind]
- **R5** Rewind takes only the bandwidth that live viewers leave; caches keep their limits; a seek lands within 2 s. [rewind]

### The API and webhooks
- **A1** What was answered 200 is done, and survives a crash, a restart and a failover. [api]
- **A2** After a 4xx or 507 nothing has changed; no answer shows what nobody set. [api]
- **A3** Either server takes any call, and the other follows within a second. Without etcd, changes and `GET stream-key` are 503. [api]
- **A4** Every request is safe to repeat: an End never ends the next match, a handover never hands back, a drop spares the next encoder. Weak: if all servers restarted. [api]
- **A5** Events go `starting`, `open`, `ending`, `ended`, one at a time, with rising ids; an ended one stays so, with one `recording` on both servers. [api]
- **A6** End's 200 means that `export --event RECORDING` on that server succeeds, with all that it had received. Begin's means that it takes an encoder. [api, openapi]
- **A7** After a change of the stream key new connections need it, and an encoder on air stays on. Weak: a server that hears nobody. [api]
- **A8** Pages and edges show the title, start and poster within seconds. They override the flags, unless a flag is changed. [api]
- **A9** Every call but `openapi.json` needs the token, and answers as that file says; within v1 answers only gain members. [openapi]
- **W1** Each webhook gets `event.on_air`, `trouble.began`, `trouble.ended` and `event.ended`, signed, and only when true. [api]
- **W2** A message is retried until it is taken, also through a restart (up to 1,000); a server's come in order; copies have one id. [api]

### Inputs
- **I1** RTMP, RTMPS and SRT lose nothing while the connection lasts. Any loss is logged. Weak: SRT's last packets without `linger`. [alerts, encoder]
- **I2** RTMP carries H.264, HEVC, AAC and MP3, up to 16 tracks each; other codecs are refused, and dropped data is logged. [encoder]
- **I3** SRT (listening or calling), UDP (RTP and multicast too) and stdin carry all of the MPEG-TS, with its cues; 192 and 204 bytes are unwrapped. [encoder]
- **I4** WHIP carries H.264 and Opus; losses are asked for again, or logged. Weak: its last audio on a starved server. [encoder]
- **I5** A file is sent in real time with each program's first video and all audio, converted if need be; what is dropped is logged. [encoder]
- **I6** Keyframes get their SPS and PPS, except on stdin. `--program` and `--language` are obeyed. [encoder]
- **I7** Video that queued for over 1.5 s is recorded, and not passed off as live. An encoder can reconnect after 2 s of silence. [encoder, alerts]

### Upgrade, backup and restore
- **U1** What followed the user documents of an earlier release keeps working, unless the changelog gives an upgrade step. [rule]
- **U2** Archives stored by any earlier release open whole, and can be continued. [rule, archive]
- **U3** Another version is refused in words: by a partner, a viewer, and an older program given a newer folder. Weak: protocol 1. [standby, CHANGELOG]
- **U4** A folder can be moved or copied once its server has stopped cleanly; with `event.key` the link, stream key and token stay. [archive, organizers]
- **U5** A restored copy of `--data` is detected, and hides no loss. Weak: a snapshot of a file system. [rule, standby]

### Tickets and security
- **T1** A missing, damaged, forged, early, expired or foreign ticket gets a reason and no video, after a takeover too. [tickets]
- **T2** A seat serves one viewer at a time, across all shards, edges and HLS, and the next when that one leaves. Weak: if no tracker answers an edge. [tickets]
- **T3** The video stops when the ticket expires. [tickets]
- **T4** A good ticket gets in, and watches on while trackers are down. [tickets]
- **T5** With tickets, HLS, the safety net, the HTTP stream and rewind serve nobody without one. [hls, safety-net, rewind]
- **T6** Junk, and altered or replayed datagrams, stop nobody and change no byte. [security, link]
- **T7** Links, copies and the API's settings in etcd are encrypted; trackers carry no media; edges never get the key. [C, security]
- **T8** An unproven address is sent no more than it sent. [security]
- **T9** RTMP, SRT and WHIP refuse a wrong key and a second encoder; the control room needs its secret. [encoder]
- **T10** No port is opened but the flags' own. [C]
- **T11** A hostile viewer cannot get a wrong byte played, an honest one banned, or a clock moved; nor break V7. Weak: "What is not defended". [security, C3]
- **T12** Each open port keeps its bounds under a flood. [defenses]

### The operator's tools
- **L1** No role or command crashes, hangs, or exits by itself during an event. [C]
- **L2** SIGTERM stops any role in 2 s, and ends no event. [C, organizers]
- **L3** When the event ends, viewers play what is left and exit 0, as does an origin whose stdin has ended. [C]
- **L4** So does a viewer that was paused or cut off just then. [C, rule]
- **L5** A restarted `broadcast` has the same link and control room. [alerts]
- **L6** An unread log never holds up the show, and servers ignore SIGHUP. [organizers]
- **L7** No command replaces a key, a recording or a running origin's archive. [--help, rule]
- **L8** `--give-up-s` exits 3 when the event is not heard of. [viewers]
- **L9** `watch` serves the stream as `live.ts`, from a keyframe. [viewers]
- **H1** A primary's `/healthz` is 503 when no video comes in, or the audience gets none. [alerts]
- **H2** A standby's is 200 only while it could take over. [alerts]
- **H3** A viewer's, relay's or edge's is 503 unless it has video, and a tracker's until it has heard of an origin. [alerts]
- **H4** Each is 200 while all is well. [alerts]
- **L10** `doctor`, `check`, `config`, metrics, alerts, port mapping, TLS and the packages work as their guides say. [organizers, viewers]

### Viewers' reports and the load ratio
- **M1** The badge, the control room, the API and the metrics show the same sums. A viewer counts with or without video, and a figure that was not measured is `null`. [reports]
- **M2** An event's report has what its viewers told, once, by edge, region, device and quality, and nothing of another event. [reports]
- **M3** It survives a restart and a failover, and either server gives it. A server that was down gets what the edges counted meanwhile. Weak: not the origin's own mesh. [reports, api]
- **M4** An encoder's break is a stall. Pauses and rewind are neither played nor stalled. [reports]
- **M5** With tickets, only an admitted viewer can report. No address is stored, and one viewer among others never turns the badge. [reports]
- **M6** HLS players are counted as `unmeasured`. Weak: behind one address or a CDN. [reports]
- **M7** `mixcast_edge_load_ratio` is 0 without viewers, and 1 or more when the line, a core or the seats are full, with HLS and rewind. [edges]

### A fleet of edges
- **F1** In a rush, callers queue for their handshakes, and those who do not fit get a 503 that names other edges. Those who watch lose nothing. Weak: over 2,000 waiting, or over 5 s. [edges, CHANGELOG]
- **F2** One pool credential serves any number of replicas, also with tickets. A replica's own credential makes no other, and two edges cannot share a name. [edges]
- **F3** Revoking a replica drops only it, and revoking the pool drops all, also in a break, after a restart and after a failover. Weak: 32 names. [edges]
- **F4** `/readyz` is 503 with the reason while an edge starts, drains, is unlisted or is cut off. A full edge is ready, and so is one between events. [edges]
- **F5** With `--drain-seconds N` an edge serves HLS on, and stops once no player has come for 6 s, or after N seconds. [edges]
- **F6** An edge or a page of another protocol version says so, and the page reloads itself. [CHANGELOG]

### The guard and the fast path
- **G1** Viewers, edges and the origin yield to TCP at a shared bottleneck. Weak: open-bugs, with a buffer of 25 ms. [CHANGELOG]
- **G2** Each direction of a link goes back to its data channel within a second when RTP fails. [browsers]
- **G3** `browser_rtp: false` turns RTP off in open pages, and `rtp_share` shows its use. [browsers]

### A site's own HLS
- **K1** The component plays `fallback` after 2 s without a picture at the start, or 1.4 s later on, and returns once mixcast has played for 2 s. [own-site]
- **K2** It plays no fallback for a refused ticket, before the start time or after the End. Weak: while mixcast is down. [own-site]
- **K3** `mesh_percent` is followed within 5 s, or 30 s with edges. It outlasts restarts and events, and a standby shares it. [own-site]
- **K4** With `--input URL` the variants become the ladder, and every frame keeps its bytes and timestamps, once. [own-site]
- **K5** It follows byte ranges, redirects, signed addresses, discontinuities, stalls and restarts, and takes all that it has missed. What it cannot follow it refuses by name. [own-site]
- **K6** An End keeps every segment that has been fetched. A crash costs up to 0.4 s, and an export fails where a server knows that it lost input. [own-site, encoder, CHANGELOG]
- **K7** With `--carry`, a player gets the CDN's bytes or the signed hash, and no fault of mixcast stalls it. [C]
- **K8** Every carried byte is on disk before its first push. Edges, a standby, tickets and the API work as for any event. [C, own-site]
- **K9** `mixcast-loader`, packed and installed in an empty folder, works by the guide's examples, in hls.js and Shaka. [own-site]

### Packing, offices and campuses
- **N1** The mesh carries MPEG-TS packed, and every viewer still plays the published bytes. [protocol]
- **N2** Viewers behind one line feed each other, take a few copies through it, and outlast the one who feeds them. No private address leaves the LAN. [offices]
- **N3** An in-house edge takes one copy of each quality, and serves its own networks and nobody else. Viewers find it by the ordinary link, go on without it, and return. [offices]
- **N4** The event's report shows what each site saved, and no site's address. [reports]

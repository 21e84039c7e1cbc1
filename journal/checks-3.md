# Checking ladders, the transcoder and the rebuilt export from outside

**The problem.** Ladders had reached edges, HLS, the page and the export, and the archive's copier and the export's reader had been rebuilt.
Each part had met only its own tests. Someone who had not written them checked them on real processes, from the manual.
The machine had 32 cores and a load average of 70 to 190, so we compared content and took times as rough. Most cases ran once.

**The method.** Each picture of the source carried its number as a bar code, and each language had its own tone. We decoded what a late joiner,
an HLS client and the export gave, and read the same code from Chromium's screen. So a missing, repeated or misplaced picture shows by its number.

## An event from the manual

On dcad5aec we ran a pair, two edges and a ladder of two rungs, with Chromium and a native viewer. We killed the primary and then an edge, ended the event, and exported it.
The edge that died had one of the two viewers, and we did not choose which.

| Encoder | Page | Native viewer | Export |
| --- | --- | --- | --- |
| FFmpeg 9, Enhanced RTMP | No pause over 0.5 s before the last picture | Lost 0.5 s | Every picture, in both rungs |
| FFmpeg 5, `tee` by SRT | Two pauses of 0.5 to 0.6 s | Lost 0.9 s | Every picture, but there was no ladder |
| `--transcode` | Stood for 2.5 s | Lost 5.4 s | Every picture of the source |

The three events shared three cores. In the last, the transcoder was starved, and the primary had stored 15.6 s of video in 18 s. We guessed that a slow transcoder
holds the source back. That did not show: with a transcoder that was stopped 97% of the time, the source went on at its pace.

## Inputs

Fifteen inputs came from GStreamer, FFmpeg 5.1, FFmpeg 9.0.2 and MediaMTX, on dcad5aec. Each went to two late joiners, HLS, Chromium and the export.

- **Ladders that played:** GStreamer's programs by SRT; Enhanced RTMP with two languages; a lower rung at half the frame rate; and programs with audio of their own, though each viewer gets every copy.
- **Transcoded sources that played:** GStreamer with B-frames; interlaced and anamorphic video with AC-3, whose audio the page said that it could not play; timestamps that wrap; a reconnection at another size and sampling rate;
  a file with FLAC; MediaMTX as an SRT listener; and CEA-608 captions, which the page showed and the master playlist named. The tests' own writer made those captions, and x264 wrote them anew.
- **Starved:** OpenH264 with Opus by RTP played, but its transcoded rung lapsed for 2 s while five browsers started.
- **No ladder, with the cause in the log:** HEVC with `--transcode`; the lowest rung first; and two video tracks in one program.

With tickets and a ladder, on f1a45122, one ticket served one of five native viewers, one of two HLS clients at two edges, and one of two pages at two edges.
The second page showed 0.6 s of video before it was refused. `relay --rung`, `--max-height`, the menus of `watch`, `export --take` and `--from` with `--rung` did what the manual says.

## The recording

| Check | Commit | Result |
| --- | --- | --- |
| 30 scripted stories of faults, judged by the contract | f1a45122 | All held, and none was starved |
| Random faults on a lone origin, seed 70423 | f1a45122 | Held |
| Random faults on a pair, seeds 31877 and 64109 | f1a45122 | Each broke one check; see below |
| 30 events of a minute, with FFmpeg sending to a pair by RTMP, SRT or UDP, under kills, pauses, cuts, switchovers, and old or empty disks | f1a45122, 389a4efd | 241 of 482 exports succeeded. Most were taken in mid-fault. None that succeeded repeated a picture or lacked one that was played, and no final one lacked a picture that a take held |
| 240 copies of four folders, with files removed, cut or overwritten | f1a45122 | 200 exports failed, and 40 had the same pictures as before |
| Three pairs that 014d2145 wrote under those faults | f1a45122 | The same pictures and exit codes as the release gives. A second event in those folders left the first one's export unchanged |

An export in mid-fault was allowed to lack the last 3 s that were played. A picture within three of a gap was not demanded.

**Seed 31877** broke "a switchover loses no frame" [again](checks-2.md), and does so on the release too. The viewer skipped nothing at the switchover: it played 3.6 s behind live,
and was stopped before it had passed the span that the checker asks for. The delay is the real fault. One outage of the origin took the median viewer from 0.5 s to 4.0 s behind live,
and it was 3.4 s behind 50 s later, with other faults in between.

**Seed 64109** left a pair without an origin for 7.3 s. Once etcd was back, both standbys answered `/healthz` with 200 for 0.7 s before one took over.

## What broke

| Fault | Seen on | Outcome |
| --- | --- | --- |
| FFmpeg's `tee` drops programs, so the manual's commands for a ladder and for a standby gave no ladder together | dcad5aec | Mended in 823bcb95, and checked |
| With `--transcode`, every switchover or failover failed the export with a false alarm about audio (5 of 5 events) | dcad5aec | Mended in 7348ffa8: all five folders and a new event export |
| `export --rung 90p` wrote another rung, and succeeded, while the encoder had a third one in between | f1a45122 | Open on 3e2479a8 |
| After a reconnection with the languages in another order, the English track had French, and the export succeeded | f1a45122 | Open on 3e2479a8 |
| `--rung` could not name a rung that was transcoded for only part of an event | f1a45122 | Open on 3e2479a8 |
| The export said that video was lost at each clean RTMP reconnection. The release does not | dcad5aec | Open on 3e2479a8 |
| An export that returned to a take after its gap in UDP input wrote an audio frame from before the gap, and failed | f1a45122 | Mended in 8570fc78: that folder exports |
| A ladder in one program is exported with all its video tracks | 389a4efd | Open on 3e2479a8 |
| A transcoder's lapse costs the viewers of its rung 2.4 to 3.4 s of picture | dcad5aec | The same on 389a4efd, which acts only from the second lapse |
| After a failover, `view` may resume behind a gap without a keyframe (4 of the first 15 events). The release does too | f1a45122 | Open |

Those damaged pictures first passed for repeats. Their timestamps showed that they were none, so our check for repeats at a viewer now counts only runs of ten pictures or more.

**Not checked.** Firefox, Safari, OBS, a hardware encoder's captions, and a page that switches rungs because its downlink narrows.

# Checking the new input, the edges and format 4 from outside

**The problem.** The input, the page's start, the edges, the ladder and the archive all changed at once, and each had met only its own tests.
They were checked on real processes by someone who had not written them. The machine had 32 cores and a load average of 80 to 190, so we compared
content and took times as rough. Most cases ran once.

## Inputs

On e1dd1e29, 20 inputs came from GStreamer, FFmpeg 5.1 and FFmpeg 9.0.2, by RTMP, SRT, UDP and file. That FFmpeg 9 has no SRT. A late `watch` and the
export were decoded, and compared with the source's pictures where the source was a file. In Chromium we counted decoded frames. Eleven of them ran later with HLS too.

These played: timestamps that wrap by RTMP and, on a later build, by SRT; LATM; Opus at a constant mux rate; datagrams that split packets; a looped file with gaps;
and a reconnect with another picture size and sampling rate. HEVC played everywhere but in that Chromium, which said so. Opus and quad AAC by RTMP were refused with the cause.

## What broke

| Fault | Seen on | Outcome |
| --- | --- | --- |
| An encoder that turned 15% slow was never played again | e1dd1e29 | [Mended for RTMP and SRT](lag.md) in f6af8c92 |
| M2TS by UDP was shredded, and no message named the cause | e1dd1e29 | Named since f6af8c92 |
| A byte of an RTP header could pass for a packet's start | 0079ec85 | Mended in f6af8c92 |
| The tab froze for good when a page without UDP lost its HTTP stream | 0079ec85 | Mended in 620fb1e3 |
| One ticket played on two pages without UDP | 0079ec85 | Mended in 620fb1e3 |
| An MP4 export of two video programs failed with a false reason | 0079ec85 | Gone on 620fb1e3 |
| With two programs, a joiner began just after the first one's keyframe | 0079ec85 | Mended in 0d12ab20 |
| With GStreamer's MP3 the page decoded 0 to 147 pictures in 11 s, against the release's 207 | 0079ec85 | Mended in 24ae41fa: 239 |
| With a ladder, a page without UDP got no picture while the control room was green | fc51e49f | Mended in 4d6cd38d |
| With a ladder, a page said in mid-show that the event had ended, in one run of two | fc51e49f | Mended in 4d6cd38d |

The last two fixes were rerun only by their author, once each. A file's PCM audio is still lost, with a warning, and an AVI with H.264 fails with FFmpeg's message.
A page without UDP whose own server dies has no picture unless the event has an edge, as in the release.
After 10 s at half its bitrate, an SRT line cost 16 s of picture in both runs, and an RTMP line 1.3 s and a failover.

## Edges

On 620fb1e3, a page on the mesh, a page without UDP and `watch` all played on after each of these: a killed origin's restart, a break, a takeover, a paused origin,
a paused edge, the death of all edges, and a revocation. The pages also followed End and the next event. Missing and forged tickets got no stream.
No bytes that a proxy had altered reached the video decoder.

## The recording

A checker written from the documents records what clients get while nodes fail, and judges that by the promises. A starved run counts neither way.

| Commit | Runs | Held | Starved | Broke |
| --- | --- | --- | --- | --- |
| 0079ec85, the new joiner | Scripted faults, and random ones with seed 7311 | 9 | 0 | 0 |
| 36a0ddf1, format 4 | Scripted faults | 32 | 3 | 0 |
| 36a0ddf1 | Random faults on a pair and a lone origin, seeds 90417, 55203 and 31877 | 3 | 2 | 1 |

With seed 31877, the checker says that one viewer of 19 lost frames at a switchover. The record shows that it played 4.1 to 4.3 s behind live, and was stopped
before it reached that moment. The checker allows 3 s. We did not find out why its delay stayed so high for 19 s, and did not run it again.

Of 67 reproductions of old bugs, 66 held on 36a0ddf1, and one did not find its scenario files. A folder of the release, killed in mid-event,
exported byte for byte the same, and the event went on in it. A ladder of three gave the right pictures in `watch`, HLS and the export on fc51e49f.

**Not checked.** Switching between rungs, and the recording's changes after 36a0ddf1.

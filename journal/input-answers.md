# Six wrong answers in input, export and playout

## An export that lacked frames and said nothing

Both servers lose packets at one moment, and each has a muxer of its own. A loss was noted on the picture at which it *shows*. The export may take that
picture from the other input, and the audio from the lossy one. `Trial.*LossesAtOnce*` with `SEED=8101 ROUNDS=300`, silently wrong exports:

| Rule | Two muxers | One muxer |
| --- | --- | --- |
| Before | at least 6 | 1 |
| Read the audio that is written, and name its holes near a seam, unless a keyframe has counter 0 or follows a pause | 5 | 1 |
| Unless a keyframe follows a pause | 1 | 1 |
| No exception; and name a picture whose own input lacks the next one | 0 | 0 |

The last row gave 4 false warnings in 120 clean reconnections. We blamed the audio, and excepted a muxer whose PAT and picture both count from 0 again.
The cause was the other rule, which now spares a connection's last picture. Only AAC is read.
Warning whenever both inputs lose something within a second was not built: about 45 of the 300 exports are whole.

## `view` after a gap at a failover

Numbers jump at a failover, so no `skipped` told of a gap, and the pictures after it were damaged. They are now reported as skipped, up to a keyframe.
Promise 3 excuses only 3 s, and waiting for a keyframe 8 s away would break it. So the wait ends there, and what follows is as after any reported skip.

## Video on a narrow line dated too young

Simulated, 2,000 seeds of each test in `line_load_test.cpp`. We first blamed the regression's trial, and were wrong about the known case.

| Rule | Narrow lines over 3 s too young | Slow encoders that lose a frame |
| --- | --- | --- |
| Before | 10, worst 13.3 s | 3 |
| A trial four times as long as the lag | 7, worst 11.3 s | 7 |
| **On a busy line, a short pause is not forgiven at once** | 7, worst 13.3 s | 3 |
| That, and a second regression on small frames that can veto | 3, worst 6.8 s | 3 |
| **That, and a rate's swing of 16% for 12%** | 2, worst 5.8 s | 3 |

A trace showed the cause. On a line of 0.89 times the bitrate, each keyframe's passage looked like a pause of the source, and 260 ms were forgiven each time.
A 20 s trial for any line that had once looked busy cost over ten slow encoders their picture. The two that remain are lines whose rate swings by 30%.
Arrival times are the only evidence by UDP or stdin, and a slow encoder on a fast line can produce any sequence of them, so some such rate of errors has no fix.

## `--transcode` at a stop

The origin now announces its hurry by a lock on the pipe, and the transcoder hands over the source at once, without the rungs that are not ready.
Waiting for them could take 1 s of the 2 s that a stop has. A crash still loses what is in memory, as it does without a transcoder.

## A ladder whose smallest picture comes first

`LadderSplitter` orders the rungs by height at each switch point. Reordering the programs in `mixcast-ingest` would have missed stdin and the stored archives.

## HLS

A mock server, chunks of 1 s, Chromium's own player and hls.js 1.7.5; one run each, and two for the first two targets, on a busy machine.

| Playlist | Chromium | hls.js |
| --- | --- | --- |
| Half a chunk is missing, without a discontinuity | plays on | plays on |
| Five chunks are missing, without a discontinuity, with `EXT-X-GAP` or a jump in the numbers | **fails** | plays on |
| Five chunks are missing, with a discontinuity | plays on | plays on |
| A target of 6 s from the start | **fails after 6 s** | plays |
| The target grows from 2 s to 6 s, and chunks stay 1 s long | **fails** | plays on |
| The target grows, and falls again | **fails** | plays on |

**A relay's discontinuity number has no fix.** We built the playlist without the relay's own discontinuities, so that all numbers agreed, and Chromium failed on real
processes too. With the tag, RFC 8216, 6.2.2, makes that relay count it for good, and the others cannot know of it. Placeholders now carry the origin's missed
discontinuities, and `EXT-X-GAP`, since hls.js took each for a damaged chunk and stood 5 s longer.

**The growth of the target has no fix.** Two streams are equal until one has a longer keyframe interval. A target that allows for it fails in Chromium (row 4), and
so does [a cut between keyframes](hls-numbers.md). But row 5 showed a worse fault: after one long interval Chromium failed for the rest of the event.
Chunks now grow to half the target once keyframes have come sooner for five target durations.

A playlist of fewer than three chunks is no longer served.

## Losses and wrong ages that remain in the input

| Limit | Why it has no fix |
| --- | --- |
| The last packets of an SRT stream are lost without a message | [SRT's goodbye does not say how many were sent](bugs/srt-tail-unnamed.md). |
| A stop loses a long backlog, and logs that | [A stop is promised within 2 s](bugs/end-dropped-unread-input.md). End waits. |
| Video that queued inside the encoder, or before a gateway, passes for live | It arrives on a clear line, with the same bytes at the same times as [from an encoder whose clock is slow](bugs/source-falls-behind.md). |

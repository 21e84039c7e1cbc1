# A way out, and HLS as an input

**Problem.** An organizer with a packager, a CDN and a player could not try mixcast without replacing all three. An open page stayed "interrupted" beside a working CDN,
and a playlist as `--input` was refused, or as a local file taken for a show of 30 s. [Carrying](carrying-hls.md) is the third part of the answer.

## Where the fallback lives

| Option | Why not, or why |
| --- | --- |
| In the watch page, as `--fallback` does | The page comes from mixcast's server. A fan who arrives while that is down has no page. It also waits for a playlist to grow, about 7 s and a segment. |
| **In the component, which is the site's own code** | It works with every server dead. The frame goes on behind it, muted, so the way back needs no logic of its own. |
| hls.js inside the component | 500 kB for every site, and a dependency. A site with HLS has it already, so the component takes the site's. |

The component stays one file unless a fallback is named. Four tests served it as a single file, and sites probably do too.

Measured with real Chromium on a machine at load 60, from `SIGKILL` of the server until the site's HLS of 1 s segments shows, one run each: 2.8 s with the browser's player, and 3.3 s with hls.js.
Those times include the video that the page still held. The component then waited 500 ms, and now waits 300. A fan who came while the server was down had a picture after 2.1 and 2.5 s.
The way back took 4.8 and 5.8 s from the server's restart. An event with edges holds up to 2.7 s of video, which adds to these times but not to the stall.

**Who is outside the share?** With a fallback, the answer is plain. Without one, the choices were no video or the HTTP stream. An off switch that blacks out the audience would never be pressed, so it is the stream.
The frame keeps its stream until the site's HLS really plays, so the switch costs no picture, and a dead CDN sends everybody back.

## Following a playlist

FFmpeg can read HLS by itself, and the workaround was `ffmpeg -re -i URL`. It was not used: carrying needs the segments as files, one follower was to serve both,
and FFmpeg would decide what a stall, a restart or a refusal looks like. So the follower is ours, on libcurl, and FFmpeg only repacks one fMP4 segment at a time.
A process for each segment has no state to mend when an init segment changes.

The frames are taken apart and packed again, not passed on as TS packets. That gives ads with other PIDs the same tracks, and paces audio that a packager has bundled.

**A wrong guess: numbers identify segments.** With `-hls_flags single_file` and a sliding window, FFmpeg 5.1 writes `MEDIA-SEQUENCE:0` in every playlist. The first cursor took each slide for a restart,
and the recording had 8 s twice. The test that compares every decoded frame found it. Names now win where they disagree with numbers. hls.js cannot play such a playlist at all.

**A wrong guess: a late track can simply follow.** The first version sent each track by the clock. With a dozen tests on four cores, FFmpeg took over 2 s to start, the audio fell behind,
and 2 of 10 runs of one test failed. One export had its audio 4 s late. Now frames go out in the order of their times, and wait up to 10 s for any track.
A later run had one variant 4 s behind the other. The first guess was that the wait was too short. In fact the late track had taken up the ad's anchor, since both began at the same timestamp.
A track now keeps to the anchor nearest its own end.
A track that is later than that can still be out of step. Repacking fMP4 without a process would remove the commonest cause.

**The start.** The newest segment may have come a moment or a whole segment ago, and an input that begins with it keeps that as delay for the whole event. So it waits for the next one.

Not built: subtitle playlists, cues from playlist tags, and the parts of low-latency HLS, which would save about a segment of delay.

## An End in mid-segment

A fetched segment goes out at its own pace, so an End used to drop the rest of it, up to a whole segment, and the export succeeded. The transcoder had the same problem, and its signs serve here too: the input says that it holds video, the End announces itself and waits a second, and the input gives all that it has.
Announcing a backlog was not tried: a live playlist always has one, so the End would wait for its limit.

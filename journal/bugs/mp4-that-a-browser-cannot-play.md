# Exports with other audio than AAC exited 0, and stopped or ran early in Chromium

**Found by** the check of the operator's tools, and the first case by the check of clients too.

**How it showed.** An MP4 stopped where MP3 or MP2 changed its sampling rate or channels at a reconnect. With LATM, the sound behind a gap of 4 s was 4 s early.
A site with AC-3 never started, and one with Opus or LATM was silent.

**Cause.** Only the formats of ADTS and Opus were compared. `GapFiller` has no silent frame for LATM, and FFmpeg kept the gap when it encoded that anew.
A site copies any audio, and hls.js reads only ADTS and MPEG audio from MPEG-TS.

**Fix.** MPEG audio that changes is encoded anew, as AAC is. Joint stereo and stereo alternate within one stream, so only mono counts as other channels.
FFmpeg fills the gaps of a track that is encoded anew and has no silent frame.
The new test showed an older fault, with AAC too: if the rate changes in a track's first 5 s, FFmpeg 5 dates the first frame by the later rate, here 0.16 s late.
Skipping its estimate of the duration did not help. A probe of 0.1 s does.

The first fix made a rising rate worse, as the check of the fixes found: FFmpeg 5 gives the first MPEG frame after a change the old rate, which multiplies its time,
and the muxer then squeezes all later sound in behind it. The test had only a falling rate. Each format is now an input of its own, as each layout of Opus is.

**Still open.** A site only warns, and names the codec. The site is written without FFmpeg, so a fix must encode the track and read it back in step with the pictures.
Refusing would be wrong, since VLC and Safari play some of these sites.

**Test.** `product.export`, "…that goes on with…" and "LATM behind a gap…".

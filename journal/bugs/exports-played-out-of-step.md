# Exports played out of order or out of step, and sites stopped

**Found by** the check of the inputs, in Chromium.

**How it showed.** An MP4's sound was 3 s early after a gap of 3 s. Stills were shuffled, and each wrongly stamped picture moved the sound for good. A site stopped if RTMP had no audio or had MP3, and where the sampling rate changed.

**Cause.** Browsers play frames of sound back to back. The timeline judged each step without what followed it. A site's tables announced what a live stream might yet get, and a new format's first frame ended the old chunk.

**Fix.** `GapFiller` puts silence into gaps in AAC, MPEG audio and Opus. `UnitQueue` looks ahead to tell stills and strays from breaks. All packets between two breaks have one shift. A site lists the tracks that came, and begins a chunk with a discontinuity at a new format.

**Tests.** `recording.ChangingEvent.*`.

**Wrong guess.** A step back of under 250 ms seemed always to be jitter. The seventh drawn event had a new encoder that began just there.

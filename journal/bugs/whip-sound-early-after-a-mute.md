# After a WHIP browser had muted, its sound was early for good

**How it showed.** Chromium took its microphone away for 5 s. From then on the sound was 5 s ahead, for viewers and in the recording.

**Cause.** Chromium's audio clock stands without a microphone. Its sender reports said so, but reports of over 3 s of skew were taken for a sender with two clocks.

**Fix.** `LipSync` ([the choice](../whip-lip-sync.md)) places audio that resumes by its arrival. It believes a report that is within 3 s of where the tracks arrive, and no longer of where we had put them.

**Test.** `WhipReceiver.SoundWhoseClockStood…`, `…SoundThatWasOnlyHeldUp…` and `…APictureWhoseClockStood…`.

**Found by** the check of inputs and ladders.

**Cost.** The first 200 ms of audio after a gap are held for up to 200 ms.

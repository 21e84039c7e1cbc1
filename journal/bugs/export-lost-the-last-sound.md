# An export exited 0 without the last published sound

**Found by** reading, when the end of a WHIP event was mended.

**How it showed.** Only in a test: one input has the last two pictures, and the other the last 400 ms of sound.

**Cause.** The input with the last picture supplied the end of every track.

**Fix.** [The patcher](../patching.md) continues each track from any tied input.

**Test.** `join.LastAudio.IsKeptThoughTheOtherInputHasALaterPicture`.

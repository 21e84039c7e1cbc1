# A viewer that was paused just after the end never played the ending

**How it showed.** With `--delay-ms 5000`, a pause of 0.6 to 1.5 s after the input's end made a viewer skip the last 2 to 3.6 s, though it held them.

**Cause.** After a fault of its own, a viewer that is late waits for a segment born since, and goes on from there. After the end none comes.

**Fix.** Once it holds the end's marker, it skips only what is too old. In the tester's run it now skips 12 segments, and plays the last.

**Test.** `Joiner.PausedAfterTheEndPlaysWhatIsLeft`, which was seen to fail.

**Found by.** An independent tester.

**Cost.** Such a viewer may play the ending up to 5 s behind, whatever its delay was.

# A rung's own sound was left out, and the export exited 0

**Found by** the check of the clients.

**How it showed.** Each program had a copy of the sound, and the first program stopped at 5 s. `--rung r1` had 14 s of picture and 5 s of sound. A second track of the same language, which only the second program had, was in no export.

**Cause.** Tracks of one language counted as copies, and the first program's always won.

**Fix.** Two tracks of one program are never copies, for viewers too. Copies that agree in every shared frame are merged, at the cost of one more reading. Of others, a rung takes its own.

**Tests.** `recording.OddEncoders.TwoSounds…`, `ARungKeepsItsOwnSound…` and `EqualCopies…`.

**Wrong guess.** The first fix took the most complete copy without comparing bytes. A review showed that one pause then gave a file another program's sound throughout.

**Still open.** Live viewers of every rung play the first program's copy, and lose their sound with it.

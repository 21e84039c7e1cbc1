# A rung's own sound was left out, and the export exited 0

**Found by** the check of the clients.

**How it showed.** Each program had a copy of the sound, and the first program stopped at 5 s. `--rung r1` had 14 s of picture and 5 s of sound. A second track of the same language, which only the second program had, was in no export.

**Cause.** Tracks of one language counted as copies, and the first program's always won.

**Fix.** Two tracks of one program are never copies, for viewers too. The export surveys every copy, and takes the most complete, or else the named rung's own. It fails if that lacks a second that another has.

**Tests.** `recording.OddEncoders.TwoSounds…` and `ARungHasItsOwnCopy…`.

**Still open.** Live viewers of every rung play the first program's copy, and lose their sound with it.

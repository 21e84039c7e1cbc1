# A ladder fell silent with its first program's audio

**Found by** the check of the clients.

**How it showed.** Each program had a copy of the audio. The first stopped, and viewers of every rung heard nothing.

**Cause.** Their tables list only the first copy.

**Fix.** After 0.5 s without it, or two of its PES packets, `SoundCopies` sends another copy under its PID. The first takes over again with its next PES packet, so servers that began at different times agree.

**What a review found.** Audio that was 3 s late, and not lost, came twice. It now stays out until it has caught up with its stand-in.

**Test.** `LadderSplitter.AnotherProgramsCopyStandsIn…`.

**What remains.** Viewers lose that half second. A copy in another codec does not stand in.

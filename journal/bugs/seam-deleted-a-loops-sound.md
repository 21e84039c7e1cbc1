# After a takeover, an export deleted seconds of a loop's sound

**How it showed.** One muxer played a clip of 3 to 10 s again and again, with timestamps that began again. The archive was whole, but after a takeover the export had as little as a third of the sound, and succeeded.
In digital silence whose timestamps strayed by 15 ms, it dropped a frame at a takeover.

**Cause.** [Our own fix](two-muxers-sound.md) took every frame for a repeat that had the bytes and the time of any frame in memory, and so of an earlier round.

**Fix.** A repeat must come right after the seam, be of the last 1.5 s of the same round, and not be that round's first frame. The sound must then go on from where it was, and all that is left out must still be there.
Frames that are all alike count only if the timestamps are steady. In doubt nothing is left out, and the export fails if the archive shows two muxers.

**Test.** `LoopedSound.OneMuxers...`, `LoopedSound.WithTwo...` and `TwoMuxers.SilenceWhose...` fail without it. Nine archives that showed it now export the encoder's bytes.

**Found by** an independent tester. **Cost.** With two muxers, a repeat can stay where a loop begins again, or in silence whose timestamps stray. The export succeeds then if the versions overlap too little to show two muxers.
Such a repeat cannot be told from the next round, or from more silence. `LoopedSound.SoItIs...` is expected to fail.

# An export guessed between a wrong clock and a second showing

**How it showed.** A video that began while two servers were parted, and was shown again within 30 minutes, was exported once. A show whose second server was cut off and 30 minutes wrong became two events, and `--event last` had half of it. All these exports succeeded.

**Cause.** Equal frames with other births were taken for a wrong clock under 30 minutes, and for a second showing beyond. Either can leave the very bytes of the other.

**Fix.** Versions under 30 minutes apart are joined only if the video ran at the takeover, or if their births overlap. Otherwise both are written, and the export fails.
So it does if a term goes on with the same frames or timestamps, and is dated over 30 minutes later.

**Still open.** Such an export fails though it may be whole, and the show stays two events. Two cases still succeed, since to doubt them would fail every show that was rehearsed with the same file:
a whole video that both servers have, dated over 30 minutes apart, is two events, and what a standby kept under a wrong clock comes twice. Nothing in the archive tells these from a rehearsal.

**Test.** `WrongClock.*`. Two of them were seen to fail without the fix. What is still open is expected to fail there.

**Found by** an independent tester.

**Cost.** Those exports need `--accept-holes`. So does one in which the encoder stood still for 30 minutes, timestamps and all, while a standby took over at a keyframe, or between an unended show and the next (`WrongClock.AnEncoderThatStoodStill...`). Those are the bytes of a standby whose clock is ahead, and to trust them would let half a show pass for all.

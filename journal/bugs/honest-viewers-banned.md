# A constant-rate input made honest viewers ban each other

**Showed.** With FFmpeg's `bitrate=`, ten real viewers made 17 to 44 bans of a day each, and one skipped 70% of the stream. The origin warned of
stalls that were none.

**Cause.** A keyframe took 370 ms to arrive. The dater took the time between two frames' starts for a stall, and dated the next frame before the
keyframe's last piece. Viewers take a birth that falls for a lie.

**Fix.** The origin never lets a birth fall. Only silence of the video is a stall, also in the middle of a frame. The lab fails any run without
attackers in which somebody is banned.

**Test.** `OriginOnAir.BirthsRiseWithNumbersHoweverTheInputIsDated`, `InputDater.AKeyframeThatComesAtAConstantRateIsNoStall`,
`InputDater.TheRestOfAFrame...`, `Bans.AnyFailsARunInWhichNobodyIsHostile`.

**Found by.** An independent tester.

**Cost.** Video that stalls while sound goes on is dated no older than that sound. Not measured.

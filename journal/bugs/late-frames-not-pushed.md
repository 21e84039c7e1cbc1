# Late frames that could still be on time were not pushed

**Showed.** At `--delay-ms 1800`, an encoder's stall of 2 s cost about 30 frames, though the origin had upload to spare.

**Cause.** The origin pushed nothing older than two thirds of the delay.

**Fix.** With upload to spare it pushes all up to 200 ms short of the delay, and at most 2.5 s. The README now names the delay as a limit.

**Test.** `OriginOnAir.WithUploadToSparePushesAllThatCanStillBeOnTime`.

**Found by.** An outside review.

**Cost.** Not measured. With ten real viewers on loopback and that stall, each lacked 15 frames, against 27 at 4699904 (one run each). Twelve come too late for that delay.

# Two long outages that overlapped by 0.3 s failed a whole export

**Found by** the check of the record against the promises.

**How it showed.** The encoder's RTMP connection to each server dropped for 6 s, the second just before the first was back. End stayed 202, and the export failed with
"audio may be missing or repeated", although it had every frame that was sent, once (5 of 5 runs).

**Cause.** A cut at a gap is proved by bytes that both inputs have before it or behind it. A seam's surroundings last about 4 s, so with gaps this far apart the inputs share none.

**Fix.** As a last resort, a track counts as lost in both inputs if it stops at the seam in the old one, resumes there with other bytes in the new one, and the pictures do the same.
Nothing is cut then, so all that either input has is kept. The export warns of the loss.

The first attempt trusted the timestamps to show that the tracks were apart. Its unit test passed, and the real run still failed:
the seam's offset came from after the other reconnect, and so meant nothing for the bytes before the gap.

**Test.** `GapJoin.LongOutagesThatBarelyOverlap…` and `GapJoin.InputsThatOverlapOrGoOn…`.

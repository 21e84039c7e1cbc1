# Kept input left a torn frame at a gap

**How it showed.** The origin's input had a gap that began and ended inside frames, as at a constant rate. The standby had kept all. The export succeeded with a spoiled picture and with sound missing or out of order:
of 135 gaps of 21 to 203 packets, 98 were not filled exactly (simulated).

**Cause.** What comes after such a gap passes for the rest of the last frame before it. The kept input went on after as many bytes.

**Fix.** That frame is taken from the kept input too, if the two differ, and the kept input has no skip at either end of the gap. Now 3 of those 135 are not exact.
On real processes with six such gaps, 4 of 4 exports are the encoder's bytes; before, none was. They still remark that video was lost on its way to the origin.

**Still open.** Those three, and packets that are lost inside one frame: nothing is replaced there, since the index does not say which of two versions is the damaged one. No fix has been built.
At a variable frame rate a torn frame may stay too, since a longer step between frames passes for a skip in the kept input. An independent tester saw that.

**Test.** `KeptSound.AGapThatBegins...` and `KeptSound.SoIsOne...` fail without it. `KeptSound.PacketsThatAreLost...` and `KeptSound.AtAVariableFrameRate...` are expected to fail.

**Found by** an independent tester, and by a test of [another fix](two-muxers-sound.md). **Cost.** An export searches such a stretch twice.

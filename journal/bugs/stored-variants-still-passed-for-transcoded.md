# HLS events that b2691eab had stored still passed for transcoded

**Found by** a test of the upgrade.

**How it showed.** `--rung` of such an event replaced a variant with half the frame rate by a transcode of the highest, with exit 0.

**Cause.** A packager's rungs had got a label of their own, but stored events have the transcoder's.

**Fix.** The transcoder never labels its source, and the HLS input labelled every variant. So that label on the first video means a packager's rungs.

An event that b2691eab had carried exported gray pictures for the same reason. The export now knows cargo by the keyframes, and not by the label.

**Test.** `RungLabel.OnlyALadderWhoseSource…` and `Carrying.AKeyframeShowsItsCargo…`.

**Cost.** None known.

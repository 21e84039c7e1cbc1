# The component missed a crashed frame

**Found by.** A test of players, with real browsers.

**How it showed.** 30 s later it still said "live", with no picture, fallback or reload.

**Cause.** It stopped watching the frame at its first report.

**Fix.** A frame that is silent for 2 s is "buffering", which opens the fallback. After 6 s it is loaded again with the fan's choices. The component counts its own looks and not the time, so a site that was held up or asleep reloads nothing.

**Test.** `product.component_truth`: "it does not call a frame live…".

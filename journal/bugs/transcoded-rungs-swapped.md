# `--transcode` swapped or froze its rungs when the picture changed its size

**How it showed.** When the source fell below a rung, viewers of `source` got that rung scaled up. When it grew, as a browser's does, `480p` stayed at 180 lines.

**Cause.** A rung was known only by its height. FFmpeg scales every frame back to the size of its first.

**Fix.** The rungs' names are written into the PMT (`media/rung_label.h`), and labelled rungs keep their order. A keyframe of a new size starts a new FFmpeg, and the old one delivers its last frames first. To kill the old one would lose about five pictures at each change.

**Test.** `LadderSplitter.LabelledRungsKeep…`, `Merging.TheTablesNameTheRungs` and `RungMerger.EachSizeGoesWhole…`.

**Found by** the check of inputs and ladders, and the review of what the code assumes of the outside.

# A stop left a backlog, and the rungs' last pictures, behind

**Found by.** The list of known limits, read against the promises.

**How it showed.** An origin was paused for 20 s under 40 Mbit/s of SRT, and then stopped. The export had 246 of 660 pictures.
With `--transcode`, a stop left the rung 86 of 93 pictures, and an End did likewise if the input was UDP.

**Cause.** At a stop the origin still held each cut for publishing, and ceased to read at 32 MB or after 0.5 s.
FFmpeg gives up its last pictures only when its input ends, and nothing ended it.

**Fix.** The last read hands cuts only to the disk, and goes on until 1 s after the signal. A stop closes the transcoder's input, and the source
waits 200 ms at most for the rest. An End does so once the encoder is silent.

**A wrong guess.** Reading for 1.3 s saved all 660 pictures once. In the next run the process was ended at 1.5 s with 609 on disk, and said nothing.
That end is now logged. With 1 s, two runs saved 628 and 646 pictures, and both said that the rest may be missing.

**What remains.** A backlog that takes over 1 s to read, or 1.5 s to write, is cut short, and logged, since a stop must end in 2 s.
A crash loses the source that waits for its rungs: 250 ms and seven frames. Both need `mixcast-ingest` to write ahead to a file that the next start
and the export adopt. That was not tried. No shorter wait can do, since the transcoder needs those frames.

**Test.** `Ingesting.AStopSavesMoreOfABacklog…` and `product.last_pictures`. `Merging.TheSourceGoesOnTowardsTheDisk…` is expected to fail.

**Cost.** A stop takes up to 0.5 s longer with a backlog, and up to 0.2 s longer with `--transcode`.

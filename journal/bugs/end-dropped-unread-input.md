# End threw away input that had arrived before it

**How it showed.** End was pressed while the origin was paused, after the encoder had finished. The export had 158 of 600 pictures, and exited 0.

**Cause.** End stopped `mixcast-ingest` and replaced the pipe at once, with all that waited in them.

**Fix.** It waits while the pipe holds a backlog, for at most 10 s, and the origin then reads the pipe to its end. A stop, which lost it too, first reads a backlog for half a second. Of stdin, or at a stop, under 32 kB can be left unread.

A second tester showed that a stop still lost up to 820 of 1,020 pictures of SRT input: the queue was checked as a whole, and meanwhile the pipe stood empty for over 10 ms.
It is now written in slices, and a stop waits 200 ms for more. That tester's four cases then kept every picture (one run each).

On a pair, End still closed the input at once, which lost pictures in 3 of 7 runs with a paused standby. It now reads on while it is behind, for at most 2 s, and 8 of 8 held.

**Still open.** A stop has 2 s in all, so what takes longer than half a second to read is lost (`Ingesting.AStopLeavesNoBacklog...`).
A lone origin's End looks at the pipe once a second, and may find it empty by chance: before the slices, that lost pictures in 3 of 20 runs with over 80 MB queued on busy cores. We did not measure it again.

**Test.** In `product.ingest`, "End loses nothing..." (a race: it failed 2 of 3 runs without the fix) and "a stop loses nothing...". Also `product.held_up`, a race too, and `Ingesting.AStopWaitsFor...`.

**Found by** an independent tester.

**Cost.** End can take up to 10 s longer, and a stop half a second.

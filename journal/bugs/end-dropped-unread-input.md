# End threw away input that had arrived before it

**How it showed.** End was pressed while the origin was paused, after the encoder had finished. The export had 158 of 600 pictures, and exited 0.

**Cause.** End stopped `mixcast-ingest` and replaced the pipe at once, with all that waited in them.

**Fix.** It waits while the pipe holds a backlog, for at most 10 s, and the origin then reads the pipe to its end. A stop, which lost it too, first reads a backlog for half a second. Of stdin, or at a stop, under 32 kB can be left unread.

**Still open.** End at the partner closes the input without reading on, as we found by reading. There was no time to try a fix.

**Test.** In `product.ingest`, "End loses nothing..." (a race: it failed 2 of 3 runs without the fix) and "a stop loses nothing...".

**Found by** an independent tester.

**Cost.** End can take up to 10 s longer, and a stop half a second.

# End threw away input that had arrived before it

**How it showed.** End was pressed while the origin was paused, after the encoder had finished. The export had 158 of 600 pictures, and exited 0.

**Cause.** End stopped `mixcast-ingest` and replaced the pipe at once, with all that waited in them.

**Fix.** It waits while the pipe holds a backlog, for at most 10 s, and the origin then reads the pipe to its end. Of stdin, under 32 kB can be left unread.

**Still open.** A signal, or End at the partner, closes the input without reading on. There was no time to try a fix.

**Test.** In `product.ingest`, "End loses nothing...". "A stop loses nothing..." is expected to fail.

**Found by** an independent tester.

**Cost.** End can take up to 10 s longer.

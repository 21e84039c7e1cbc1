# End threw away input that had arrived before it

**How it showed.** End was pressed while the origin was paused, after the encoder had finished. The export had 158 of 600 pictures, and exited 0.

**Cause.** End stopped `mixcast-ingest` and replaced the pipe at once, with all that waited in them.

**Fix.** End waits while there is a backlog, and a stop first reads one for half a second.

At first the origin judged that by its pipe alone, and gave up after 10 s, or 2 s on a pair. But the pipe is also empty whenever the origin is the quicker: with over 80 MB of SRT input queued on busy cores, End lost pictures in 3 of 20 runs.
Now `mixcast-ingest` says that more waits, by a lock on the pipe, and End has no time limit. It gives up only if it has read more than can have been waiting (320 MB), or if for 10 s nothing comes, or a server of a pair has no room.
The log names what End or a stop leaves unread. In that case End then kept all 855 pictures (two runs), and a paused standby all 1,800 of 75 MB (one run).

**Still open.** A stop has 2 s in all, in which it must also write what it has read. So what takes longer than half a second to read is lost, and only the log says so: 427 of those 855 pictures, but none of 1,020 after a pause of 32 s at 2.5 Mbit/s.
We tried longer waits for the pipe and writing in slices, which made that less. Of stdin, End can leave under 32 kB unread.

**Test.** `Ingesting.AnEnd...`, `Ingesting.AStop...` and `Spool.TheOriginIsTold...`. In `product.ingest`, "End loses nothing..." and "a stop loses nothing...", and `product.held_up`. `Ingesting.AStopLeavesNoBacklog...` is expected to fail.

**Found by** an independent tester.

**Cost.** End takes as long as the backlog does, or as 320 MB of a source that is faster than the origin. A stop takes up to half a second longer.

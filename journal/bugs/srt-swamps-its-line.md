# An SRT encoder swamped its own line

**How it showed.** FFmpeg at 2.5 Mbit/s on a line of 5 Mbit/s got 541 to 729 of 1,200 pictures recorded, without any fault.

**Cause.** [Our fix for the last packet](srt-last-packet-lost.md) had the sender repeat all that was unconfirmed. That overflowed the line's queue, and so never ended.

**Fix.** That fix is undone, since this bug is far worse. The tester's case then recorded 1,200 of 1,200.

**Test.** In `product.srt`, "an encoder does not swamp its line...".

**Found by.** An independent tester.

**Cost.** The older bug is a known issue again.

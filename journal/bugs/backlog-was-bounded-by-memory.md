# A backlog beyond an eighth of the memory was lost, though the disk had room

**Found by.** A reading of the code.

**How it showed.** With 1 MB of room and an origin that was held up, End was 202, and the export named the loss.

**Cause.** The spool kept all that waited in memory, and the log beside it was only a copy. It could not be allowed to grow either, since an adoption read it whole, in about four copies.

**Fix.** Beyond its room the spool keeps only offsets, and reads the log back. It does so while the disk has room for the whole backlog once more, which the origin needs to catch up.
An adoption and a replay seek their place in the log's beginning, and then go on file by file. They do not search again in each part: a still or a loop could mislead every search.

**Test.** "A backlog that outgrows the memory" in `product.lost_input`, and `Rolling.ItGivesABacklogBack`.

**Cost.** A held-up origin's backlog may take half of the free disk. An export before the next start still holds all of that backlog's cuts in memory.

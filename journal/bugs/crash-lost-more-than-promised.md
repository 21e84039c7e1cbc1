# A crash lost more than the promised 0.4 s of input

**Found by** the list of known limits, read against the promises.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A kill lost up to 0.6 s that had not been published. | The spool waited 0.4 s, and then for its next sweep. | It waits 0.25 s and looks every 25 ms. Each sync takes all that waits, so there are four a second, where there were five. |
| With `--transcode`, up to 1 s. | The source waited for its rungs in memory. | `mixcast-ingest` logs it to `DATA/ahead` as it arrives, with a sync every 150 ms. |

After a crash, the last stored picture is looked up in that log, and the rest continues the same take. An export reads it from there, and the next start moves it into the spool.

| Other option | Why not |
| --- | --- |
| A shorter hold | The transcoder needs seven frames. |
| The log as a take of its own | It would need a tie, which a still cannot prove. |
| The log inside the spool | Partners would copy it, and its files may only grow. |

**Tests.** `Queueing.InputThatHasWaited…` and `product.received_input`.

**Cost.** With `--transcode` the source is written twice, and the log holds about 6 s. The recovered half second has no transcoded rungs.

**What remains.** The log does not help if `mixcast-ingest` alone is killed, or in the first half second of a connection or of new tables.
Input whose date is in doubt after a stall waits in memory for up to 1 s. Backlogs of SRT and WHIP wait before the log.

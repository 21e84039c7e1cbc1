# More failed reads passed for "nothing there"

**Found by** a review of every read under `src/origin` that has a default for its failure.

**How it showed.** Each of these took one failed read or listing at a start.

| Read | Harm | Now |
| --- | --- | --- |
| The Ends, for rewind's opening time | If the machine's clock was behind, the last event was offered as the current one. | Rewind has no head until they are read. |
| The Ends, for the chunk mark | HLS numbers went on across an End. | They jump. |
| A webhook's outbox | Its messages were never sent, and the next one replaced the file. | It is read again for 30 s, while new messages wait in memory. Then the loss is logged. |
| A lone server's poster | The page had none until the next start. | It is read again four times a second. |
| `KEY.used` | A start or an End overwrote it with less, and an export did not know what it proves. | The start and the export fail and name it. An End leaves it alone. |
| An old folder's `incomplete` | The export succeeded (by reading). | It counts as there. |

**Cause.** A failed read and a missing file gave the same value.

**Fix.** See the table.

**Cost.** A server whose disk refuses `KEY.used` starts only once that file is removed. One that may not read it starts as before.

**What is left.** A failed read of `rung-names` gives the default names. A failed listing of the spool can cost an export its remark on a standby's input, or make a process count its cuts from 1.
In pruning, thinning and the index a failure only keeps or copies more.

**Test.** `FailedListing.OpensNoRehearsal…`, `FailedListing.CarriesNoChunkNumbers…` and `product.failed_read`.

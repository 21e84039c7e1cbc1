# An End and an export confirmed a match of which an unheard partner had more

**Found by** a test of the core's record on real processes, and by reading the list of known limits.

**How it showed.** End was 200 and the export exited 0 in each of these:

| While the partner was cut off | Missing |
| --- | --- |
| The primary's SRT line failed for 12 s. | 14 s, which the standby held |
| A TCP proxy before the primary closed in good order, or started late. | 8 s at the end, or at the start |
| The standby's stdin closed, and the primary was forced on air. | 177 published segments |

**Cause.** The archive knew that the partner was unheard, and the proof excused that unless the stream had a gap of over 0.5 s without a goodbye from the encoder.
A gap's length was read from two clips that could lie on one side of it. A proxy says goodbye too. And a stream that begins late has no gap at all.

**Fix.** The goodbye and the threshold are deleted. An unsettled `apart` or `blind` marker fails the export by itself: see [the decision](../unheard-partners.md).

**Test.** `SilentPartner.*`, `Terms.ASuccessorWhoseInputClosesAtOnce…`, which was expected to fail, and `product.absent_partner`.

**Cost.** After a plain failover, End is 202 and the export exits 1 until the other server has been started. The file is the same.

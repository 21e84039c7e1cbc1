# An export was out of order after a takeover by a server whose input had a gap

**How it showed.** `mixcast-lab failover --count 1 --seed 485` exported frame 377 after 455, and `--harsh --seed 5164` frame 825 after 1107 (simulated).

**Cause.** The successor's input had a gap just after the last frame that it knew to be published, so its splice was exact, and yet skipped frames.
Another origin had stored some of those. The export took an exact splice to lie before all that follows the segment which it names, and put them after it.

**Fix.** An exact splice is no such anchor if the timestamps put another version's frame inside it. They then place that version, as anywhere else, and the order
[must be proved](export-order-unproved.md). Our first fix asked the births too, and failed where the two inputs were apart by over half the gap.

**Test.** `Editing.AReplacedOriginFillsAGapThatItsSuccessorsInputHasRightAtTheSplice`.

**Found by** the failover simulator. **Cost.** Not measured.

# A match that a cut-off primary had stored got no `recording`

**Found by** the check of these fixes.

**How it showed.** The primary had the only encoder, and the standby ended the event. Once they had met, both had the match, and End was 200 with `recording: null`.

**Cause.** Only the spool was searched for late video. A primary stores its input as a run.

**Fix.** Such a run becomes the recording. A server that is in sync stores its end.

**What was left.** A run that went on beyond the End got no end, until [such video was dealt out](../missed-ends.md).

**Test.** `product.end_verdict`.

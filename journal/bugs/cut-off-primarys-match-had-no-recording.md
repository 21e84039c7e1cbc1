# A match that a cut-off primary had stored got no `recording`

**Found by** the check of these fixes.

**How it showed.** The primary had the only encoder, and the standby ended the event. Once they had met, both had the match, and End was 200 with `recording: null`.

**Cause.** Only the spool was searched for late video. A primary stores its input as a run.

**Fix.** Such a run becomes the recording. A server that is in sync stores its end.

**What is left.** A run that goes on beyond the End gets no end.

**Test.** `product.end_verdict`.

# `export --take` failed after any prune

**Found by** a test of the operator's tools.

**How it showed.** It said that the take's first bytes were missing, though a pruned beginning is no hole.

**Cause.** A take was checked from its byte 0, without a look at the watermark.

**Fix.** A take that begins at the pruned edge is checked from there.

**Test.** `StoredTakes.ABeginningThatIsGone…`.

**Cost.** None known.

# With FFmpeg 6.1 or later, a read error in the input file ended the event

**How it showed.** `broadcast` exited 0, and viewers were sent home. Other failures were reported as "the input failed: FFmpeg is publishing".

**Cause.** FFmpeg exits 0 after a read error, and only FFmpeg 5's words for it were known. `Intake` quoted the first line of news, and dropped all after the eighth.

**Fix.** Both wordings are known. mixcast-ingest's last line is the cause, and `Intake` always keeps and quotes that one. `-xerror` would need no words, but it also refuses a file with one damaged packet, which plays today.

**Test.** The last two cases of `product.files_as_shown`.

**Found by** the review of what the code assumes of the outside.

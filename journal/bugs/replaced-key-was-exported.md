# Video that came with a replaced stream key was exported without a word

**Found by** the review of the known limits.

**How it showed.** A server that heard neither etcd nor its partner admitted the old key. The End was 200, and the export exited 0.

**Cause.** The server dropped that encoder once it knew, but stored nothing.

**A first fix** asked `mixcast-ingest`, at a change of the key, whom it had admitted. That process forgets at a restart and at an End, and the event at hand got the blame.

**Fix.** With partners, `mixcast-ingest` leaves a file for each admission, with its time and the key's digest. The settings note when each key was replaced.
Once the server has read etcd, it removes the file, or first writes `oldkey` for the event of that time, if the encoder came over 2 s after the change. That is a hole in the event's export on every server.

**Not chosen.** Leaving the video out: it may be the only copy of the match, from a crew that had not got the new key.
The key's version instead of its digest: that also rises when two copies of the settings merge. Polling `mixcast-ingest`: a crash falls between two polls.

**What is left.** Until that server has reached etcd, no export knows. To fail them all would fail every match that is played without etcd. The hole names no time, and stands even if the export takes nothing from that input.

**Test.** `product.replaced_key` and `product.end_verdict`.

# Video that came with a replaced stream key was exported without a word

**Found by** the review of the known limits.

**How it showed.** A server that heard neither etcd nor its partner admitted the old key. The End was 200, and the export exited 0.

**Cause.** The server dropped that encoder once it knew, but stored nothing.

**Fix.** When a server gets a new key, it asks whether anybody was admitted over 2 s after the change. If so, the ledger gets `oldkey`, which is a hole in that event's export on every server.

**Not chosen.** Leaving the video out. It may be the only copy of the match, from a crew that had not got the new key.

**What is left.** The hole names no time, and stands even if the export takes nothing from that input. A server that is restarted, or ends the event, before it has the new key forgets whom it admitted.

**Test.** `product.end_verdict`.

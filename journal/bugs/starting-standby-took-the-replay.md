# A standby that started after an End took the replay from edges

**Found by:** the check of the audience's servers.

**How it showed:** Edges gave an empty head, while the primary still served the replay.

**Cause:** The empty head of a server that waits is dated at its start, and edges follow the latest head. Its beacon outdated the replay too, which the first fix overlooked.

**Fix:** A head with an event outranks an empty one, and only a run that has video outdates a replay. After a Begin, all origins' heads are empty.

A lone origin that restarts after an End still ends its replay. That start begins the next event, and the archive's last may be a rehearsal, which waiting fans must not get.

**Test:** `product.rewind_restart`.

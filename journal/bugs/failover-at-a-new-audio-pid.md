# A failover just after the audio changed its PID failed a whole export

**Found by** a review of the joiner.

**How it showed.** "Audio may be missing or repeated", when the primary died before a new encoder's first sound, and the standby had only that encoder.

**Cause.** The splice compared all PIDs of the last 128 pictures, and took the old encoder's for another muxer's choice.

**Fix.** A track that the tables no longer list takes no part in a splice.

**Tests.** `join.ChangingTracks.*`. A failover as the audio begins was suspected too, but did not fail in 120 tries.

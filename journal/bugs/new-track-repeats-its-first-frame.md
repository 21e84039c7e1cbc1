# A new audio track has its first frame twice (open)

**Found by** the check of the clients and connectors.

**How it showed.** A server of a pair restarted. Its first keyframe was the one at which the encoder began anew with a second language. The export repeated one or two frames of that track, and exited 0 (7 runs).

**Cause.** Not traced. It is probably where the joiner adds frames that only another take has.

**Fix.** None; there was no time.

**Test.** None yet.

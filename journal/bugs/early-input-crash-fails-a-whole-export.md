# A crash of the input just after a reconnection fails a whole export (open)

**Found by** the check of the clients and connectors.

**How it showed.** A pair is fed by RTMP. After a break, the acting server's input process is killed 0.3 s into the new connection. The export has every picture, and all audio at that seam, but exits 1 with "audio may be missing or repeated", and End answers 202. It did so in 4 of 4 runs.

**Cause.** The stitcher counts the seam between the two servers' muxers as unproved. Why was not traced.

**Fix.** None; there was no time. A looser proof could let a true loss pass. `--accept-holes` gives the same file with exit 0.

**Test.** None yet.

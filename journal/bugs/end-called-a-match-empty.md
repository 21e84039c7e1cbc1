# End said that a match had no video, while a silent partner had all of it

**Found by** the check of the recording.

**How it showed.** Only the standby had the encoder, and could not publish. The primary answered End with 200 and `recording: null`.

**Cause.** One server answered for both disks.

**Fix.** The ledger has the fact `empty`, which a server adds once it has every partner's spool and finds no input. Without it the End is 202. The fact is stored, so a 200 outlasts the partner.

**Cost.** An event without video is `ended` beside a dead standby, but its End is 202 until that is back. [An earlier try](spooled-match-had-no-recording.md) was dropped for that cost. A dead standby and one that is cut off look the same, so no cheaper answer is right.

**Test.** `product.end_verdict`.

# If the origin dies before the show, the standby's export fails

Open.

**How it showed.** A acted without input, was killed, and stayed away. B did the whole show. Its export had every frame, and failed.

**Cause.** A's term is open. To B, a dead A looks just like one that is cut off, gets the encoder first, and is ordered on.

**No fix** was tried: to trust that A is dead would turn this failure into a wrong answer in the other case. Start both servers again, or give `--accept-holes`.

**Test.** `KnownIssue.AnOriginThatDiesBeforeTheShowIsDoubted`.

**Found by** an independent tester.

# A refused handover could be replayed

**How it showed.** By reading: whoever was on the path could send a refused `handover` or `--force` again, for the rest of that term.

**Cause.** Only the term made a request void.

**Fix.** A request's stamp comes from the server's last answer, names that process, and holds for a second. The heartbeat's layout is the
same.

**Test.** `HandoverRequest.CannotBeReplayedLaterOrToAnotherProcess`.
It was seen to fail with the check of the stamp taken out.

**Found by.** An outside review.

**Cost.** `mixcast handover` must be of this version, and within about 400 ms of the server.

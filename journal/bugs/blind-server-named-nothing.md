# A server that had missed all of a term left a doubt for good

**How it showed.** etcd was wiped, and a server with an empty disk took over. Its partner came back with the rest, and yet the export failed.

**Cause.** Its first segment named no predecessor, and a gap before such a segment is a hole.

**Fix, in part.** It names the segment that a tracker or a viewer shows, and [waits for its partner](stale-record-made-a-server-fit.md) unless it is ordered on.

**No fix is possible without such a witness.** It may have held an earlier term on a disk that it has lost, and published in that very gap. Every disk and etcd then hold the same as here.

**Test.** `Terms.AServerThatMissedAllOfOne...`, and `KnownIssue.AServerThatMissedAllOfATerm...`.

**Found by** the failover simulator. **Cost.** None.

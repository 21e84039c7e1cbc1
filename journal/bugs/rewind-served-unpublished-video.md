# Rewind signed unpublished video as final

**Found by:** the check of the audience's servers, and the record check.

**How it showed:** A primary that had lost its standby and etcd signed final slices with 28 to 114 segments that it never published. After the failover, two servers gave different files under one immutable name. If the successor crashed after a second, frames that viewers had seen were in no slice. A restarted standby offered a head that was 42 s old.

**Cause:** The head and `final` followed what was stored. A replaced run was always cut at the splice, whatever its origin had gone on to publish.

**Fix:** Each member keeps a `Horizon`: the newest segment that it knows to be published, and the birth up to which no successor can publish a version of its own. The head ends at the first, and `final` at the second. A standby's horizon moves only while it is level with the primary.

Bounding by what is published was not enough. A primary in degraded mode publishes what its successor later replaces. Making no slice final in that mode would have cost a pair with a dead server all caching. But a successor publishes only input that it has in memory, which is two minutes, so video settles once etcd has recorded a segment that is 128 s newer. A successor also publishes the last 0.2 s again, so the head stays 0.5 s back.

`find_stretches` takes the rest from the notes that the export's proof uses: a fenced origin's tail is never played, a gap that an origin with leave may fill is not final, and a brief successor gives way to a predecessor that outlasted it.

It costs a pair 0.5 s of nearness to live. On one disk, the newest 128 s are cached for 5 s only.

**Test:** `past.PastOfAPair.*` and `standby.HorizonOfAPair.*`.

# A pair exported a rung that was transcoded from damaged pictures

**Found by** the check of the clients.

**How it showed.** The primary lost one datagram. The source was mended from the standby, but 109 pictures of the transcoded rung were wrong, and the export exited 0.

**Cause.** FFmpeg turns a damaged source into well-formed pictures. The export took only the damaged picture from the standby, and the rung went back to the primary's at the keyframe before.

**Fix.** In a ladder that a server has transcoded, damage to the source marks its whole keyframe interval. The export takes that from the other server, if its source is whole there and its rungs were on air.
Both splices then lie at keyframes, where a rung can change.

**What a review found.** If the standby had damage in the interval before, the rung lost 12 pictures that the primary had. Both rungs were equal up to that damage, so the cut went back there, and took in what the standby's had skipped. It now lies at the keyframe behind such a skip.

**What remains.** If both servers had damage in one interval, or there is only one, the rung has the flaws.

**Test.** `join.SpoiledRung.*`.

**Still open.** The check of the last fixes found that this can take the standby's spoiled pictures, if both servers lose a datagram within a few keyframe intervals.
Some such exports failed before, and now exit 0. The fix stays, since a single loss is commoner, and it mends most of those.

**Since replaced** by [transcoding the source again](../encoding-anew.md), which mends all of these.

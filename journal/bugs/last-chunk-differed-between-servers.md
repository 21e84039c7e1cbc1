# An event's last HLS chunk had two contents

**Found by:** the check of the audience's servers, and the record check.

**How it showed:** At an End, 2 to 5 of 12 last chunks were shorter at `broadcast` than at an edge. An edge that was cut off at the End served 51 of a chunk's 138 kB under the whole chunk's name.

**Cause:** The first rung's end closed all rungs, and closing never asked whether the chunk was whole.

**Fix:** Each rung closes at its own signed end. A last chunk keeps its plain name only if that end directly follows it.

**Test:** `relay.HlsLadder.EachRungEndsAtItsOwnEndAndOneThatMissedThatRenamesItsLastChunk` and `relay.Hls.TheLastChunkHasItsPlainNameOnlyIfTheEndDirectlyFollowsIt`.

# A packager's opening was lost in silence

**Found by.** A test with ordinary packagers.

**How it showed.** A playlist that was first seen with five segments lost four. A packager that began anew after its first segment, with the same names, lost the new first one.

**Cause.** Only a playlist of up to three segments counted as just begun, and a known name under a known number was never doubted.

**Fix.** The follower takes all that can have been listed since it began to wait. It compares content whenever a restart would fit into the silence. See [the ledger](../hls-ledger.md).

**Test.** `HlsFollower.TakesTheOpening…`, `…NamesAnOpening…`, `…KnowsARestart…`.

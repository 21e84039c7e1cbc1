# A restart of an HLS input repeated a segment, or lost some

**Found by.** A test of the core's record.

**How it showed.** If the packager did not answer at the restart, 6 s were recorded twice. If it did, all that was listed meanwhile was missing. Both exports exited 0.

**Cause.** The place in the playlist was only in memory.

**Fix.** A restart goes on from [the ledger](../hls-ledger.md), down to the frame.

**Test.** `product.hls_ledger`, `HlsLedger.*`, `HlsFollower.GoesOnFromItsAccountAfterARestart`, `…GivesTheNextEventNothingOfTheLast`.

**Cost.** A lone server that was down for longer than its playlist reaches now fails its End.

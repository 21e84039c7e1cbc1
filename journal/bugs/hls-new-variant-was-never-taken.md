# A new variant was never taken

**Found by.** A test with ordinary packagers.

**How it showed.** A packager began anew with a third variant under the old playlists' names. It was never recorded.

**Cause.** The follower of the old variants ran until its muxer was empty, and kept filling it.

**Fix.** It stops when the master playlist has other tracks. Each new track finds its page of the ledger by its address, or else by its height and language.

**Test.** `HlsLedger.ATrackOfAnotherLineup…`. "Takes a variant that the master playlist gains" in `product.hls_ledger` covers the path, but passes on the old programs too. So the stop itself has no test that fails without it.

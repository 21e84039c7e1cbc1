# Two requests crashed a web server

**Found by:** the retest of the audience's servers, before any release.

**How it showed:** `/live.m3u8` and then `/live.m3u8/live.m3u8` ended an edge or `broadcast` with SIGSEGV.

**Cause:** The rule that lets a player keep its playlist took the second path for the first, and skipped the check that its folder exists.

**Fix:** That check comes first.

**Test:** `relay.HlsChanges.APlayersPlaylistIsNoFolder`.

# HLS audio was 404 after a reconnect with other language tags

**Found by** the retest of the HTTP stream and HLS.

**How it showed.** An encoder came back with `fre` for `fra`, or without tags. The playlist listed chunks that were all 404, and Chromium stopped.

**Cause.** It came with naming audio playlists for their language. A chunk without that very tag had no track.

**Fix.** The two codes of one language match. A chunk without the language gives its first audio track.

**Test.** `HlsLadder.ALanguageIsFoundWhateverItsPid`.

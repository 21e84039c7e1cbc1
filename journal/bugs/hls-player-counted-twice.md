# Chromium's HLS player was counted twice

`product.hls_ladder` found two HTTP viewers at an edge that had one, in about one run of six. Fifteen runs of an earlier build did not show it, and the first guesses were a relay's players and a change of rung. Both were wrong.

A log of the player's requests showed the cause. Chromium probes one chunk of the video's playlist and one of the audio's. If both are also where it begins to play, it takes two chunks twice, and the count forgave only one.

It now forgives one in each playlist. The test is `HlsAudience.APlayerThatProbesEachPlaylistCountsOnce`.

# The CDN's open folder served video of a run with tickets

**Found by** the check of the edges.

**How it showed.** After a restart with `--tickets`, `/net/CHANNEL/` served up to a second of the new video. After a restart without, it served 158 segments of the paid run.

**Cause.** The rule was set once a second, apart from the video, and the segments outlived it.

**Fix.** The rule comes from the beacon, ahead of each segment. When it changes the segments go, and none from below that run is taken.

**Test.** `NetSiteTest.TheOpenFolderHasNothingOfARunWithTickets`.

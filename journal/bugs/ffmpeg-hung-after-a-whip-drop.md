# FFmpeg hung after its WHIP session was dropped

**Found by.** The check of the promises ([checks-4.md](../checks-4.md)).

**How it showed.** FFmpeg 9 had neither exited nor said anything 45 s after the API dropped it.

**Cause.** After our close_notify, its muxer's thread waits in `poll` for another datagram, as a debugger shows. So it never sees that its consent has expired.
Its `-timeout` does not help.

**Fix.** The close_notify is repeated each second for 40 s.

**Test.** `WhipSession.TheFarewellIsRepeated…`. Debian's FFmpeg has no WHIP, so FFmpeg 9 is not part of CI.

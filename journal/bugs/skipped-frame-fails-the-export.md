# A frame that the encoder skips fails the export while a partner is down

This was mended later, and its test is now a plain one. The rest tells what was thought at the time.

**How it shows.** The partner is down, and one frame is missing from the origin's input. `export` fails until the partner is back, though that may lack the frame too.

**Cause.** The partner may be only cut off, and have kept that frame.

**Why there is no fix.** Over RTMP an encoder drops frames for each connection by itself, and nothing in the stream says so. Over MPEG-TS the packet counters could show that nothing was lost on the way,
but they count only to 16, so some real losses would pass in silence. That is worse than a false alarm. This is from reasoning: we have not built it.

**Test.** `KnownIssue.AFrameThatTheEncoderSkips...`, expected to fail.

**Found by** review and testing of the marks. **Cost.** None.

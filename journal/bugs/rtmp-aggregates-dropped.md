# RTMP aggregate messages were dropped in silence

**How it showed.** Only in reading: some servers that pass a stream on pack several frames into one message, and those were ignored.

**Cause and fix.** Only sound and video messages were looked at. Aggregates are now unpacked, and a malformed one ends the connection with a reason.

**Test.** `RtmpSession.UnpacksAggregateMessages*`. No real sender of them was at hand.

**Found by** an independent tester. **Cost.** None.

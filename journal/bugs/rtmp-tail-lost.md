# RTMP lost the end of a stalled stream

**How it showed.** An encoder's line stalled for its last 6 s. It closed and exited with 0, the line came back, and 231 of 360 pictures were
recorded.

**Cause.** We acknowledged every 1.25 MB. The encoder's kernel answered for its closed socket with a reset, and threw away what it had not
yet sent.

**Fix.** Only an encoder that has announced a window gets acknowledgements, as the specification has it; FFmpeg announces none. A connection
that breaks is named as a loss.

**Test.** `RtmpSession.SendsNothingToAnEncoderThatMayHaveClosedUnlessItHasAsked`.

**Found by.** An independent tester.

**Cost.** An encoder that waits for acknowledgements without asking for them would stall. None is known, but only FFmpeg was tried. One that
asks can still lose its tail, which is named.

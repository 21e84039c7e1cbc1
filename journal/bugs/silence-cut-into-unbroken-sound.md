# Exports cut silence into sound whose timestamps jitter

**Found by** the check of the clients and encoders.

**How it showed.** An encoder stamped each AAC frame up to 8 ms off. Of 25 s, the MP4 and the site had up to 10 silent frames inside the tone, and Chromium played the sound 464 ms late after 47 s.

**Cause.** `GapFiller` added up only steps that were off by half a frame or more, and ignored the small ones that made up for them. For the same reason it never filled many short gaps.

**Fix.** Every step counts, with each frame's exact length. Silence is added only if the sound would stay over 45 ms early for the next 2 s, so a stall that a burst makes up for gets none.

**Costs.** An export holds 2,048 more frames in memory. Sound whose clock is slower than its timestamps now gets two silent frames whenever it is 45 ms early: every 7 minutes at 100 ppm (computed). Before, it drifted.

**Tests.** `recording.ExportedSound.JitteringTimestampsAddNoSilence`, `TimestampsThatLeapAndSlowlyReturnAddNoSilence` and `ShortGapsAreFilledOnceTheyAddUp`.

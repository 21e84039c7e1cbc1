# A whole export named a loss after about one reconnection in nine

**Who found it.** A run of `make test` in a fresh clone, on a CPU without AVX-512.

**How it showed.** Both cases of `Reconnect.TheExportHasAllThatEitherServerGotAndNamesNothing` failed every time. The export had every frame, but warned of packets lost on the encoder's way.
x264 writes other bytes on other CPUs. Of five encodings, three failed.

**Cause.** `PictureIndex` excused a jump of the audio's continuity counter only after the video's counter had jumped at a keyframe. A new connection counts from 0.
If the video's counter had stopped at 15, that is no jump, and after 0 it is a permitted repeat. Where it stops depends on the pictures' sizes. The test ends its first connection at ten places, and with AVX-512 none of them showed it.

**Fix.** A keyframe also begins a new encoder's stream if the PAT, the video and the audio all count from 0 there.

**Tried.** Taking any keyframe whose timestamp goes back for a restart would also cover muxers that do not count from 0. It was taken out when a `LoopedSound` test failed, but that was a wrong guess:
at one seam the test had demanded a warning of an export that is exact. It now demands the exact export there. Such muxers can still get the false warning.

**Cost.** Lost audio is not named if it ends at a keyframe at which all three counters happen to be 0.

**Test.** `Reconnect.NamesNothingWhereverTheContinuityCountersStop` sets each of the three counters to stop at 15, 0 and 7, whatever x264 has written. Without the fix, 12 of its 54 rounds fail.

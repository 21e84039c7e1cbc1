# A crash just after a reconnection failed a whole export

**How it showed.** A pair is fed by RTMP. After a break, the acting server's input process is killed 0.3 s into the new connection. The export has every picture, and all audio at that seam, but exits 1 with "audio may be missing or repeated", and End answers 202.
Of 180 simulated failovers within 0.6 s of a reconnect, 53 did that.

**Cause.** The verdict was that of one cut, but later cuts and the patcher mend what that cannot do. Near a reconnect the export changes take up to three times in five pictures, and a cut cannot reach back over an earlier one.
Or the old muxer had written none of the new encoder's audio yet, so that the runs at the seam shared no byte.

**Fix.** A doubt is settled by the finished track (`Overlay`). That must have each take's bytes around the seam in one piece, at one place, and the two must overlap. This is a proof by content, and needs no timestamp.
The two may just meet if the old take saw the encoder begin anew, and the new take begins with that very picture.

**Result.** 2 of 180 (simulated). In both, the old server had one picture of the new encoder and the new server none of the old, so no tie is proved.
In 600 random stories around that reconnect, with a restart or a second failover, no export failed or differed from the input. So a report of frames twice in a new track did not reproduce.

| Other options | Why not |
| --- | --- |
| More cases in `cut_audio` | There were at least three, and it has seven already. |
| Trust the check of the result's timestamps | It excuses holes and steps back near a restart, which is where these seams lie. |

**Cost.** Only for a seam in doubt: 256 kB, and the track's bytes for about 25 s.

**Tests.** `Order.ANewAudioTrackHasEachFrameOnce`, `Overlay.*`.

# Offices fed nobody, and so starved each other

**Found by** a test of the clients, on real viewers behind real NATs. No release had it.

**How it showed.** Five offices of six, an origin with upload for four copies, and no fault. 9 to 14 of 30 viewers were left without video, in 5 of 5 runs, and the control room blamed the bitrate. b2691eab served all.

**Cause.** To spare its line, a crowd refused every outsider, whatever the mesh needed. So each site took a whole copy from a server or a home. Every scenario had one site among many homes.

**Fix.** The refusal is gone, with its eviction. A crowd says what it is in its offers, and an outsider adds the toll of 1 s that the crowd itself pays for a lane from outside. So it is the last choice, and is left as soon as another has room.
Lifting the refusal in a shortage was not built: that needs a signal from the trackers, and the shortage would return as soon as it was mended.

**Test.** `Sites.OfficesFeedThoseWhomNobodyElseCan`. Before, its three audiences broke promise 3 for 46, 45 and 33 of 48. The real case now has 0 of 30 (one run).

**Cost.** None that shows. Copies in and out, simulated, seed 21:

| | Before | After |
| --- | --- | --- |
| `office` | 6.4, 0.4 | 6.2, 0.4 |
| `office-native` | 1.2, 0.1 | 1.1, 0.1 |
| `office-edge` | 2.4, 0.1 | 2.4, 0.1 |

# A lone viewer found a restarted origin late while the trackers were down

**Showed.** It skipped a second that it was owed, in 22 of 24 runs of `scenarios/own-delays/restart-without-trackers.toml` (simulated).

**Cause.** A viewer suspects a supplier only while it hears somebody else. One that hears nobody asked the origin directly only once the link had timed out, after 4 s.

**Fix.** A viewer that the origin feeds, and that has under four neighbors, asks it after half a second of utter silence. With more, the fault is almost surely its own. None of 144 runs broke, at three delays.

**Test.** That scenario.

**Found by.** The sweep, seed 920000285.

**Cost.** In a cut of its own, such a viewer calls the origin five times a second, 3.5 s sooner than before.

## One that was none

After its origin and its only tracker restarted together, a real viewer skipped the first 72 segments. That story's encoder sends the same file again from its start, and the
viewer had shown those very bytes: [no moment plays twice](moment-plays-twice.md). With another file after the restart it plays 141 of 142.
The one left is the first keyframe: pictures are known by their first 512 bytes, and x264 begins its first with some 700 bytes of its settings. That is a known issue.
More bytes were not tried, since two origins may cut a picture in different places, and a picture that is not recognized plays twice.

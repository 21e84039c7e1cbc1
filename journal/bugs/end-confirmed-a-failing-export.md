# End answered 200, and the export then failed

**Found by** the check of the recording.

**How it showed.** The only server with the encoder was restarted, and the encoder sent its file again. End was 200 at both servers, and both exports named an unproved splice and exited 1. A damaged chunk did the same.

**Cause.** End read the event only if a marker could put it in doubt, and never played it. So it missed all that only the bytes show: splices, audio cuts, damage and lost spool files.

**Fix.** End always opens and plays the recording, and takes `Recording::missing()`, as the command does. The shortcut is deleted. A server that exits at the End waits for that read.

**Cost.** End reads the event twice, at a low priority. The event is `ended` before that, and the next can begin.

**Found on the way.** The pause before a second read counted the time until the next request as reading time, so ten idle minutes caused a wait of a hundred. A 202 described the event as it had been 15 s earlier.

**Not chosen.** Judging a file of the highest rung. A rung that the encoder has stopped would hold the End for good, though the recording has all that was sent.

**Test.** `product.end_verdict`.

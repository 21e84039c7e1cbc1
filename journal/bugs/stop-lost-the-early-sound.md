# A stop or a crash lost the sound from before the first keyframe

**Found by.** A test of the core's record.

**How it showed.** An encoder sent 10 s of audio before its first picture, and the server was restarted after 8 s. The export lacked 7.7 s, and exited 0.

**Cause.** That sound waited in memory for the keyframe. The input log dropped it after a few seconds, and an adoption ignored it.

**Fix.** A stop gives it to the spool. For the first minute the log keeps it, and an adoption takes it.
Spooling it on arrival was not chosen: it is edited at the keyframe, only its last minute counts, and a sound check's End must leave no recording.

**A bug in the fix.** A standby that was restarted twice within a keyframe interval kept a take of sound alone. Takes are joined by pictures, so the export had those 3 s twice, and exited 0.
Now only a lone server keeps such a take. In a pair the partner has that sound, unless it was down too: that case is still open.

**Test.** `InputLoss.AStopKeepsTheSound…`, and "outlives a stop" and "and a crash" in `product.received_input`.

**Cost.** The log is synced eight times a second meanwhile. After over a minute without a picture, a crash leaves only the last 4 to 7 s of that sound.

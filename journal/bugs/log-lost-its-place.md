# After a crash, the input log's place was missed in three ways

**Found by.** A test of the core, with random senders and crashes.

**How it showed.** Each time End was 200, and the export exited 0.

| Trigger | Result |
| --- | --- |
| Slides 10 s apart, and a crash while the origin is held up | The backlog was deleted. |
| `--transcode`, a restarted UDP encoder, and the same crash | The new encoder's backlog was deleted. |
| A crash within 125 ms after a waiting UDP sender went on air | 2 s were recorded and played twice. |

**Cause.** The search looked for the origin's last *picture*, and "not found" meant "nothing is new". A slide is older than the log. The second encoder began with the same packet as the first, x264's banner, which ended the search.
And the waiting sender's mark had been given a later time than its true one, to get around just that.

**Fix.** `find_place` lays the two streams over each other by the frames of every track, and takes the way that explains most of the log. If they have no frame in common, the whole log is kept behind the mark of a loss. The waiting sender's mark has its true time.
An offset in the log would end the guessing. But the transcoder adds bytes and the origin leaves some out, so each stored record would need a second offset, and older logs would still need the search.

**A bug in the fix.** After a power cut, the log of a stream without audio had only pictures from before the first keyframe, and was called a loss. A log that has its encoder's coming cannot begin beyond the origin's end.

**Test.** `LogRest.SoundShowsThePlace…`, `AnEncoderThatBeginsLikeTheLast…` and `ALogThatBeginsBeyondTheEnd…`.

**What remains.** A still with silence, at a standby that has moved its timestamps, still passes for stored.

**Cost.** None.

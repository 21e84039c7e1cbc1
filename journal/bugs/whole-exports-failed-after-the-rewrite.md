# The rewritten export refused recordings that 45bcb271 exported

**Found by** a comparison of the two versions.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An MP4 cut from open GOPs failed. | Pictures that the edit list hides counted as missing. Those shown before the first keyframe cannot be decoded. | Only later ones count. |
| A top rung that began 1 s late failed the export, whose file declared the low rung's height. | Only a transcoder was allowed a late start, and another rung stood in for any lack. | Any rung may begin 2 s late, with a warning. Another stands in, but not at a file's opening. Leaving that out at each reconnection too was tried, and lost 2 s each time. |
| At 60 fps the last picture lasted 1/30 s. | The least duration was a constant. | It is the track's shortest step. |
| `--site` refused a change of codec. | It shared the files' check. | A chunk begins there, with a discontinuity and its own tables. Silence follows the codec. |

**Tests.** `recording.OddEncoders.*`. The drawn events of `ChangingEvent` now expect a rung that begins 1 s late to be whole.

# A slow encoder lost the picture for good, and old video passed for live

**Found by** the list of known limits. The new test of a long queue found the second row.

| How it showed | Cause | Fix |
| --- | --- | --- |
| By UDP or stdin, an encoder that turned slow was never played again. | With even frames or paced packets, it delivers the same bytes at the same times as a narrow line. | If its lag has grown for a minute, and the line does not look full or the loss is under 5%, it is played until it keeps pace. |
| A line was narrow for minutes and then drained. In 11 of 20 simulated runs, 80 s of lag were forgiven. | The lag passed one level going up and coming down, which counted as standing still. | Returns to a floor may be at most 12 s apart. |
| A healthy encoder's forgiven lag grew all day. | Clocks drift. | 200 ppm are not counted. |

No rule can tell the first row's two sources apart, so one must pay. The slow encoder pays with a minute of late or skipped video. The narrow line pays after that minute, with old video, which is reported.
A wait of 20 s would break `Dating.ASourceThatFallsBehindWithoutAPauseIsOld`.

**Wrong guess.** We first blamed `LineLoad` for the second row.

**Tests.** `LineLoad.ASlowEncoderWhoseFrames…`, `AnEncoderThatPaces…`, `ALineThatStaysNarrow…` and `AClocksDrift…`.

# Half a keyframe came twice after a long silence

**How it showed.** A pair had kept a sound check. The clocks were set on by 30 minutes with libfaketime, and the encoder went on.
The export had most of the next keyframe twice, and succeeded. Viewers lacked the first second.

**Cause.** Two bugs. After any stall of the process, input is dated from that stall until a frame shows otherwise. The keyframe's tables had got that date, and so were cut off with its first packet, 30 minutes older than the rest.
The origin's reserve then dropped that cut as too old, while it waited for the mark of the pause. So a torn frame was published, and the export added the whole one from kept input.

**Fix.** Tables that are over half a second older than their frame take its date. An acting origin's reserve drops no cut by age before it has been polled.

**Test.** `Stalling.AKeyframeAfterALongSilence...` and `Splicing.AnOriginLeavesNoCutOut...` fail without their fix. The tester's script now exports each frame once.
They replace `Kept.AFrameThatIsDatedBefore...`, which was the model of a wrong guess: kept and published cuts had the same dates.

**Found by** an independent tester. **Cost.** None.

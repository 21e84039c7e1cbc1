# Half a keyframe came twice after kept input and a long silence (open)

**How it shows.** A pair kept a sound check while etcd was down. The clocks were set on by 30 minutes with libfaketime, etcd returned, and the encoder went on.
The export had the first part of the next keyframe twice, and succeeded. It has not been tried with a real silence.

**Cause.** Not traced. We guess that the first cut after the silence is kept with a birth from before it, and published with one from after, so that the export does not compare the two.
The test is a model of that guess.

**Fix.** None has been tried, for lack of time.

**Test.** `Kept.AFrameThatIsDatedBefore...`, expected to fail.

**Found by** an independent tester. **Cost.** None.

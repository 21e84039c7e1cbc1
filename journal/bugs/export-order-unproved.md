# Over RTMP an export could be out of order, or repeat frames, and succeed

**How it showed.** Of 500 simulated archives with five random terms, whose timestamps had different starts, 107 were exported wrongly and without a word.

**Cause.** Versions that share no frame were ordered by their timestamps, or by their births. Over RTMP the first say nothing, and the second may be 8 s apart.

**Fix.** No more cases, but one check: wherever a version meets another in the export, their order must be proved, or the export names the place and fails.
[The archive's guide](../../docs/spec/recording.md#the-proof) lists the proofs. Timestamps are one only if all servers got the same. Our RTMP muxer marks its streams in the PAT,
and in other archives a picture with two stamps, or a step back at an exact splice, shows it. A recorded exact splice now also gives the offset between two versions, if nothing refutes it.

Of 10,000 other such archives (simulated), none is wrong in silence with the mark, and 11 are without it, as from older programs or two muxers. With a still
picture it is 3 and 782. These archives are far worse than real ones, with terms of a few packets: half are not in order, and of those that are, two thirds fail too.

**Test.** `Editing.WithTimestampsFromOtherStartsNothingIsRepeatedOrOutOfOrderInSilence` and `Editing.OverRtmp*`, of which one is against false alarms.

**Found by** an outside review. **Cost.** An export that is right may fail, if nothing proves it. Time was not measured.

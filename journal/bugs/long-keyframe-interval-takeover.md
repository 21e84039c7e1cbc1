# With rare keyframes a takeover stopped the picture for 9 s

**How it showed.** With OBS's default of 250 frames, a kill left viewers without a picture for 7 to 9 s.

**Cause.** The successor pushed nothing before a keyframe, even after an exact splice.

**Fix.** After an exact splice it pushes from there if the next keyframe is over 1.25 s away, or if the input has ended. Viewers take the
next frame of a run that begins between keyframes.

**Test.** `Failover.AfterAnExactSpliceViewersDoNotWaitForAKeyframeThatIsFar` and `TwoTerms.AfterAnExactSpliceTheVeryNextFrameIsPlayed`.

**Found by.** An outside review.

**Cost.** A frame that the predecessor stored and never pushed, or that is too old to push, smears the picture until the next keyframe,
where it used to stand still. Not measured.

**What is left.** Without an exact splice the successor's next pictures refer to ones that no viewer has, so nothing before its next keyframe can be decoded. We do not encode,
and cannot ask an encoder for a keyframe, so there is no fix (`KnownIssue.WithoutAnExactSplice...`).

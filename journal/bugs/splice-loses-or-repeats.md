# A splice lost or repeated frames and sound

**How it showed.** Over RTMP a second handover within 10 s lost 9 frames or repeated 21. Under a still or looping picture an export lacked 5
s of live sound. After a step back in the timestamps, viewers and exports had up to 3 s twice.

**Cause.** The published stream was compared as one take across a change of timestamps. An export aligned each splice anew. Sound that
differed only ranked an offset lower, and takes that shared no frame were ordered by their timestamps alone.

**Fix.** A term's first segment records its splice. A take ends there, and an export does not look behind it. Differing sound refutes an
offset. An alignment says whether a shared frame confirms it, and one that is not confirmed yields to those that are.

**Test.** `Splicing.WhatWasPublishedMayHaveTimestampsFromTwoStarts`, `Splicing.PicturesThatLoop*`, `Splicing.*Step*`,
`Editing.ARecordedSpliceIsNotAlignedAgain`, `Editing.OtherSoundShows*` and `Editing.AReplacedVersionMayHoldAStepBack*`.

With one server's clock 40 s ahead, exports had 14 s twice. A run that shares a frame with a replaced version is now dated by that one's clock
(`Editing.ASecondVersionIsFoundWhateverItsServersClockSaid`).

Over RTMP, a picture that recurs nowhere now joins two versions by itself (`Editing.WithTimestampsFromOtherStartsOneSharedFrame*`). Versions that share
no frame are still ordered by timestamps that may have different starts. That is a known issue.

**Found by.** An outside review, and an independent check of the promises.

**Cost.** Two muxers that pack one encoder's sound differently count as two encoders, unless their timestamps agree and their inputs are
within 2 s.

The unit tests named here have been seen to fail with their parts of the fix taken out.

# Sound before the first keyframe was dropped without a word

**Found by.** The check of the clients and connectors.

**How it showed.** An input whose sound began 0.4 s before its picture lost that sound. Nothing was logged.

**Cause.** The cutter dropped all that came before the last PAT ahead of the first keyframe.

**Fix.** `LeadIn` keeps up to 0.7 s of sound, from a PAT on, if no video lies between it and the keyframe. It opens the first
segment, so the published bytes are still a run of the input. All earlier sound and pictures are counted and logged.

**What remains.** Longer sound, and sound among pictures that cannot be decoded, is logged but not stored. Two ways to keep it were
rejected without a trial. Moving it behind the keyframe breaks "what is published is the input". Segments of sound alone break
"playback starts with a keyframe", on which events, excerpts and HLS chunks rest.

**Test.** `Cutting.SoundJustBeforeTheFirstKeyframeOpensItsSegment`, `Cutting.WhatTheFirstSegmentCannotTakeIsCounted`, which has the
expected failure, and `Ingesting.WhatCameBeforeTheFirstKeyframeIsNamedOnce`.

**Cost.** A server that joins a running stream logs one more line.

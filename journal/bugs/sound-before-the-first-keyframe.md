# Sound before the first keyframe was dropped without a word

**Found by.** The check of the clients and connectors.

**How it showed.** An input whose sound began 0.4 s before its picture lost that sound. Nothing was logged.

**Cause.** The cutter dropped all that came before the last PAT ahead of the first keyframe.

**Fix.** `LeadIn` counts that sound and those pictures, and the loss is logged. Up to 50 ms of sound alone passes for AAC's priming.
A file gets black frames from a head start of 0.25 s on, and so keeps its sound.

**What failed.** The first segment took up to 0.7 s of earlier sound, which then reached the export. But the check of the promises rightly objected:
a keyframe's segment begins with the tables just before it.

**What remains.** A live input's early sound is logged but not stored. Moving it behind the keyframe breaks "what is published is the input".
It could be stored unpublished, if events, excerpts and exports did not all begin at a keyframe.

**Test.** `Cutting.WhatComesBeforeTheFirstKeyframeIsCounted`, which has the expected failure, and `Ingesting.WhatCameBeforeTheFirstKeyframeIsNamedOnce`.

**Cost.** A server that joins a running stream logs one more line.

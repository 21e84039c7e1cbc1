# A stall of 0.5 s cost each transcoded rung a keyframe interval

**How it showed.** The encoder's line stalled just after a keyframe. The rung had a hole, and the log blamed the CPU.

**Cause.** The source was held by the clock, but FFmpeg delivers a picture only once five more have come.

**Fix.** A keyframe whose rungs are missing waits until 250 ms after the seventh picture that follows it, and at most the promised second.

**Test.** `Merging.AStallJustAfterAKeyframe…`, and `…NoStallHoldsTheSource…` for the bound.

**Found by** the check of inputs and ladders.

**Longer stalls.** To hold the source longer would break the promise that it passes within 1 s. So the rungs' keyframe [follows late](a-rungs-last-pictures.md).

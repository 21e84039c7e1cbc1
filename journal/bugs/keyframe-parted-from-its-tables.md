# A keyframe was parted from its tables, and a pair lost a second of input

**How it showed.** A server started slowly, on a loaded machine, while its encoder was already sending. Its first keyframe came without PAT and PMT. A lone origin
published it so. One with a partner began at the next keyframe, and the 30 frames between were in no export, which succeeded. After a stall of the encoder, any keyframe could lose its tables to the segment before.

**Cause.** Packets whose date is in doubt are held back from the cutter, and a doubt begins at a frame. So the tables went ahead alone. The cutter gave them 250 ms from
their *birth*, which after a slow start was long past, and then let them go. A first keyframe without tables is no place to begin, for the splice or for kept input.

**Fix.** Tables wait from when the cutter gets them, and for as long as input is held back.

**Test.** `Ingesting.TheFirstKeyframeKeepsItsTablesAfterASlowStart` and `Stalling.AKeyframeWhoseDateIsInDoubtKeepsItsTables`.

**Found by.** An independent check of the promises.

**Cost.** Not measured.

# SRT's very last packet was not sent again

**How it showed.** Our test of a lossy line failed once, without the last of 500 packets.

**Cause.** A receiver asks only for what a later packet shows to be missing. And libsrt sends nothing again unasked to one that promises periodic reports of losses.

**Fix.** We do not promise those, so the sender repeats what stays unacknowledged.

**Test.** In `product.srt`, "the very last packet is sent again...".

**Found by.** Our own CI.

**Cost.** On a lossy line the encoder repeats more. Not measured.

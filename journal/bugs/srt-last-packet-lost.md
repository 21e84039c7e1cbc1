# SRT's very last packet is not sent again (open)

**How it showed.** Our test of a lossy line failed once, without the last of 500 packets.

**Cause.** A receiver asks only for what a later packet shows to be missing. And libsrt sends nothing again unasked to one that promises periodic reports of losses.

**Tried and failed.** Without that promise the sender repeats what stays unconfirmed, but [swamps its line](srt-swamps-its-line.md), so we undid that. The promise is made once, in the handshake.
libsrt offers no way to ask for a packet that may not exist. The loss is [named](srt-tail-unnamed.md) if the encoder lingers.

**Test.** In `product.srt`, "the very last packet...", which is expected to fail.

**Found by.** Our own CI.

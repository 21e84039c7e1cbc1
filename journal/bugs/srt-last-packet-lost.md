# SRT's very last packets were not sent again

**How it showed.** Our test of a lossy line failed once, without the last of 500 packets. An outage at the very end cost all that was sent during it.

**Cause.** A receiver asks only for what a later packet shows to be missing. And libsrt sends nothing again unasked to one that promises periodic reports of losses.

**Tried and failed.** Without that promise the sender repeats what stays unconfirmed, but [swamps its line](srt-swamps-its-line.md), so we undid that.

**Fix.** We ask for the next packet ourselves. An encoder that has not sent it takes that for an attack and hangs up, so we ask only after 15 s of silence, when it would be dropped anyway, and for one packet at a time.
The printed address has `linger=30`, so that it is still there. libsrt has no call for this: `SrtAsker` learns the encoder's socket id by standing in for `sendmsg`.
Nothing tells whether that was all, so the log [names a loss](srt-tail-unnamed.md) all the same.

**No fix is possible** for an encoder that closes without waiting. It has thrown the packets away, and its goodbye is the same as after a whole stream.

**Test.** In `product.srt`, "the very last packet..." and "so are all that an outage...". "A last packet that is lost is named..." is expected to fail.

**Found by.** Our own CI.

**Cost.** After such a loss the encoder takes 15 to 30 s to close, not 10. A silent encoder is dropped 1.5 s later.

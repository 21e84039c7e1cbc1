# Packets that SRT or WHIP gave up were only logged

**Found by.** A reading of the code, and then a test of the core's record.

**How it showed.** An SRT line failed for 1 s, and the packets that were sent again never came. The log said "lost". End was 200, and the export exited 0 without 32 pictures.

**Cause.** Saying "lost" and writing the mark were two calls. Sixteen messages began with the word, and five had the second call.

**Fix.** [One function does both](../one-word-for-a-loss.md). SRT's holes and its held tail, WHIP's packets, a slipped RTMP stream, an HLS segment that cannot be unpacked and an FLV file's late track now use it.

**Test.** `Tidy.OnlyOneFunctionOfEachProcessSaysThatInputIsLost`, and "Packets that SRT gives up" in `product.lost_input`.

**Cost.** One lost Opus packet of WHIP makes a lone server's End 202. A script that looks for "lost" at a broken connection must look for "has broken off".

# A reserved sample rate gave the page's sound no time

**How it showed.** In a fuzzed stream, the demuxer gave AAC frames whose time was not a number. Only the encoder can send that.

**Cause.** Three of a header's sixteen rates are reserved, and were looked up like the others.

**Fix.** Such a header ends its packet's frames, as a wrong length does.

**Test.** `tests/product/player_parts_test.mjs`, "whatever is wrong with a stream's headers", which was seen to fail.

**Found by.** That test.

**Cost.** None.

# An SRT encoder with FEC lost every repaired packet

**How it showed.** At 1% loss, a viewer played 15 of 900 pictures, and 57 kB were not recorded.

**Cause.** We put messages in order by their numbers, since [our fix for outages](srt-loses-input.md). A packet that libsrt rebuilds has the number 1, so it was dropped, and all behind it waited for 10 s.

**Fix.** With FEC, each message is one packet, and they are ordered by the packets' numbers.

**Test.** In `product.srt`, "what an encoder's FEC has rebuilt keeps its place".

**Found by.** An independent tester.

**Cost.** The tests need srt-tools.

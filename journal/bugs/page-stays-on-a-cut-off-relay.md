# A page stayed for good on a relay that had no video

**How it showed.** A fan without UDP had no picture after 93 s, while another relay was well.

**Cause.** A way was left only if it gave no neighbor, and the relay itself is one.

**Fix.** A WebSocket that gives no video for 8 s is left for another. The time doubles, up to 64 s, while none has any.

**Test.** In `product.page_parts`, "a tunnel without video is left...".

**Found by.** An independent tester.

**Cost.** Before the show and in long pauses, such fans change their WebSocket about once a minute.

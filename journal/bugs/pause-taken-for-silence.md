# A pause of the origin was taken for the encoder's silence

**How it showed.** With `broadcast` paused for 8 s, a spare encoder threw the healthy one off. By UDP, each pause lost a packet that had
arrived.

**Cause.** Time spent writing to a full pipe counted as silence. A UDP turn that ended took its half packet with it.

**Fix.** A turn is not silent while it writes, and gets 200 ms to speak before it is hung up on. A UDP sender's half packet waits for its
next turn.

**Test.** `Stage.AnEncoderThatWaitsForTheOriginIsNotSilent`, and the first story of `tests/product/odd_input_test.mjs`.

**Found by.** An independent tester.

**Cost.** An encoder that replaces its own dead connection waits 200 ms longer.

# Viewers played a moment twice with a late standby or a second origin

**How it showed.** With the standby's input 4 s late, every viewer went back by some frames. When a second origin began with the same key
and input, most went back by up to 2.8 s.

**Cause.** Viewers looked for repeats only for 3 s, though a splice allows 8 s, and only when the term changed. A frame that they had
skipped passed for new.

**Fix.** They look for 8 s, at every jump of the numbers, and take a frame in a hole of what they showed for a repeat. Where the pictures
leave doubt, as in a loop, 3 s stay the limit. At first that limit also held for a frame that the viewer never had, which the failover simulator
showed to let a whole run in (`TwoTerms.NorIsOneFromBefore*`). A viewer that has just joined may now wait up to 8 s for an origin whose timestamps are only behind.

**Test.** `TwoTerms.NorDoesOneWhoseInputIsAsLateAsASpliceAllows`, `TwoTerms.ASecondOriginWithoutTerms*` and
`TwoTerms.AFrameThatWasSkipped*`.

**Found by.** An outside review, an independent check of the promises, and an independent tester.

**Cost.** A viewer remembers 1,024 pictures, not 512: 24 kB. An origin that restarts its file within 8 s of that file's beginning is not
played until it has new frames.

The unit tests named here have been seen to fail with their parts of the fix taken out.

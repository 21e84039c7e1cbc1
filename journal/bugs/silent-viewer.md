# A viewer could be silent for over 4 s

**Showed.** Once, a viewer with a ticket neither played nor spoke after a pause of 4 s. About 240 later pauses held, and **that run's cause is not known**.

**Cause.** Reading showed three ways to be silent. The viewer timed its silence by what it had handed on, not by what was reported. But a segment can wait
a second for the player, a viewer that is leaving says nothing, and if its first keyframe was dropped on the way out, `skipped` does not count.

**Fix.** The last layer, which writes the events, says `retry_later` after 3.8 s without a line that counts, whatever the reason.

**Test.** `Playing.ItSpeaksWithinFourSecondsIfTheViewerDoesNot`, `Playing.SkippingIsNoWordBeforeTheFirstPicture`.

**Found by.** An independent tester.

**Cost.** None known.

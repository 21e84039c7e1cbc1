# An export by local times succeeded without segments from those times

**How it showed.** It lacked [what a cut-off origin had stored after End](export-ran-past-the-end.md), and said nothing. And if the last show in those times had lower numbers than the one before, it did not answer for that one's holes.

**Cause.** It was made of events, and those segments are in none. Its numbers ran from the first event's to the last one's.

**Fix.** Without `--event`, local times take those segments too, and answer from the lowest number to the highest.
The export of a whole archive is right to have them: it must write all that it has, and with leave they were published. Both now say that they go beyond an end.

**Test.** `Overrunning.LocalTimesHaveWhatCameAfterTheEndAndSaySo` and `Aging.LocalTimesAnswerForEveryShowWhateverItsNumbers`. Both were seen to fail without the fix.

**Found by** a developer, by reading.

**Cost.** To leave out what came after End, give `--event`.

# A new disk numbered the events differently

**How it showed.** A rehearsal that nobody had ended was pruned, and a standby got an empty disk. `--event 2` was then the semifinal on one server and the final on the other.

**Cause.** Partners did not copy the notes of breaks, and one can be worked out only from the segment before it.

**Fix.** Breaks are copied like ends.

**Test.** `Notes.AnEmptyDiskTakesItsPartnersBreaksAndAllItsFloors`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** None to measure.

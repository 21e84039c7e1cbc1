# Kept input does not count towards `--keep-mb` (open)

**How it shows.** Segments and kept input each have the whole allowance, so a folder can take twice as much. In the test it has 1.04 MB for 0.7.

**Cause.** The archive's two writers and the keeper each prune their own files.

**Not mended.** One allowance would delete recordings that stay today, and for input that is often published a moment later. We have not tried it: too much on the disk is the lesser harm.

**Test.** `Kept.ItCountsTowardsWhatIsToBeKept`, expected to fail.

**Found by** a developer.

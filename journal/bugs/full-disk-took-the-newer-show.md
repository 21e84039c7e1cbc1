# A full disk gave up a newer show before an older one

**How it showed.** A standby that had missed a term ran the final without its partner, and so with lower numbers than the semifinal's. `--oldest-gives-way` then removed the final first.

**Cause.** What was pruned was recorded as one number, so only the lowest could go.

**Fix.** A floor is a range, and there may be several. Where numbers jump, a higher chunk goes first if all of it is older than the lowest. The chunk with the highest numbers stays, since the next run must begin above it. That stops no show: it goes as soon as that run's chunk is begun (`Aging.TheHighestNumbersGiveWay...`). This replaces the special rule of `--keep-mb`.

**Test.** `Aging.AFullDiskKeepsTheLatestShowWhateverItsNumbers` and `Aging.AShowThatIsKeptWhileAHigherOneGoesIsStillOwed`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** The partners' message of notes has changed. Retention reads two chunks where it passes a jump (not measured).

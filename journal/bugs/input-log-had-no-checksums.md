# Damage to the input log was exported with exit 0

**Found by.** The seeded test that damages each stored file.

**How it showed.** A flipped bit in `ahead/N.ts` went into the export. A label `take` that was cut short dated the log 1970, and put it inside the first event.

**Cause.** Neither had a checksum.

**Fix.** The label has one, and comes by a rename. If it is damaged, the export and the start fail. The log is a row of blocks with checksums, and a damaged block becomes the mark of a loss.

**A wrong guess.** At first any empty or zeroed file before the last was damage. But the log is not synced while the origin keeps up, so a plain power cut would have failed the event. Unwritten files at the end now count as not there.

**What remains.** The loss of the log's last file, or of its end, looks like an earlier crash.

**Test.** `Rolling.DamageAnywhereIsAGap…`, `InputLog.DamageToItsLabelOrItsBytes…`, `InputLog.FilesThatAPowerCut…` and `LogRest.AnEndThatMayLieInADamagedPart…`.

**Cost.** 16 bytes in 125 ms. The files are no longer plain MPEG-TS.

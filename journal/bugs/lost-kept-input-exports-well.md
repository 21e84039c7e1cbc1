# Lost kept input left a silent hole

**How it showed.** With a file of kept input lost, cut short or rotten in its last record, the export succeeded without those seconds. Damage in a file's middle failed every event's export.

**Cause.** Needless files are removed too, and a crash may tear a file, so neither proved anything. Damage had no place in the recording.

**Fix.** Beside each file, a `.held` file names its first and last synced cut. It is written after them and removed before them. What it names must be there, and a loss fails only the exports that it may touch. A damaged file is not removed as published.

**Test.** `Kept.AFileThatIsLostCutShortOrRottenFailsItsOwnEventAndNoOther` and `Kept.AFileThatHasLostItsEndIsNotTakenForPublished`.

**Found by** an independent tester.

**Cost.** One more small write, without a sync, for each write of kept input (not measured). A backup taken while kept input grows may read as damaged there. [The loss of both files at once](kept-file-lost-with-its-mark.md) was mended later.

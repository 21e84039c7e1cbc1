# A prune did not free kept input

**How it showed.** Last week's show, which had only been kept, stayed on the disk while `--keep-mb` removed newer segments.

**Cause.** [The first fix](old-kept-show-outlived-the-newest.md) left the marks of what it took, so a pair's export failed for them, and was undone.

**Fix.** A prune removes kept input with its marks, if it is older than a chunk that goes and than all that stay. With partners an empty `.pruned` file stays, and the file is refused when one sends it back.

**Test.** `Kept.APruneFreesAnOldShowThatWasOnlyKept`, which was expected to fail before, `Kept.APruneOfAPairsKeptInputFailsNoExport` and `Kept.APartnerDoesNotSendBackWhatWasPrunedButSendsTheRest`.

**Found by** an independent tester.

**Cost.** With partners, an empty file for each megabyte, and after each start one needless piece of 64 KB for each that a partner still has.

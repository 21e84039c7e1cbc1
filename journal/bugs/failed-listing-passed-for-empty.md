# A folder that could not be listed passed for an empty one

**Found by** a review of the archive.

**How it showed.** With one failed listing, an export missed a lost run and succeeded, or the catalog parted an event. By reading, a starting server also forgot its markers, or told its partner that it held nothing.

**Cause.** The run markers, the births of the spool and the stock of a start returned an empty list on an error.

**Fix.** They return the error. An export, a prune and a start fail with it. The two stocks of a pair are read again each second until they work.

**What is left.** Where an empty list only keeps more or copies again, as in thinning and the index, it still stands in for an error. [Other reads](failed-reads-passed-for-nothing.md) were mended later.

**Test.** `FailedListing.*` fails each listing in turn.

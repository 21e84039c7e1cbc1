# A show that was only kept had no number

**How it showed.** `--event` could not name it, and `--event last` failed if it was the newest.

**Cause.** A partner may lack it, so a whole number would have moved those of later events on one server only.

**Fix.** The first such show after event 2 is 2.1, and `--event last` exports it. With partners that succeeds only if it was ended, since one of them may have published more.

**Test.** `Kept.AShowThatWasOnlyKeptHasANumberThatMovesNoOther`, `Kept.ARehearsalDoesNotPassForTheLastEventIfTheShowIsOnlyKept` and `Kept.WithPartnersAShowThatWasOnlyKeptNeedsAnEnd`. Seen to fail in a build with the fix taken out.

**Found by** a developer.

**Cost.** Of two such shows between the same events, the second moves up once the first is gone.

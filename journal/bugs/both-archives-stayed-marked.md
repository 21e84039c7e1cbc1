# After an end near a takeover, no export succeeded

**How it showed.** The link between the servers returned a second before the one that had ended the event left. Both held everything, but stayed marked as incomplete.

**Cause.** A mark goes after 1.5 s of being level, and the server left as soon as its viewers were served.

**Fix.** It stays while a partner answers and either archive is marked, until 10 s after the end.

**Test.** `Notes.TheServerThatEndsAnEventStaysUntilBothArchivesAreComplete`.

**Found by** an independent tester.

**Cost.** With an archive that cannot be completed, it exits 10 s after the end instead of 6.

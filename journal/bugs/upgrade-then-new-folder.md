# After an upgrade, a whole event in a new folder fails its export

**How it showed.** The last release ended an event. Its key and `KEY.used` went to a new folder, where this version ran a whole event. `export --event last` said that its beginning is missing.

**Cause.** The older mark has the highest number, and nothing about an end.

**Not fixed, since no rule can do so safely.** The last release wrote the mark before it published, and never at an end. So let it be killed after the same segment instead, lose its disk, and let this version go on
in an empty folder: key, mark and folder have the same bytes, and trackers and viewers have been restarted for the new protocol. There the export must fail.
What time can tell is used already: after a break of 30 minutes, `--event last` succeeds (tried with an hour), and only the export of the whole folder fails. The changelog says what to do.

**Test.** `Proof.AMarkFromBeforeTheUpgradeDoesNotFailTheNextEventInANewFolder` is expected to fail.

**Found by.** An independent tester.

# While a tracker was down, two unaltered viewers played on one ticket

**How it showed.** One of two trackers was dead. A holder was away for 12 s, and another got its seat. When it came back, both played, for 26 to 47 s until the run ended.

**Cause.** A viewer that had the stream stood back only if all trackers said "in use", and a dead one never does. One that had stood back went on with its old pass once the tracker was silent for 2 s.

**Fix.** It stands back unless a tracker has admitted it within three heartbeats. Whoever stands back gives up its pass. In the same run the three pairs now overlapped for 0, 0 and 4 s;
the last while the holder [could reach no tracker](one-ticket-at-each-tracker.md).

**Test.** `Tickets.AHolderThatWasReplacedStandsBack...` and `Tickets.AndDoesNotGoOnWithItsOldPass...`. Both were seen to fail.

**Found by.** An independent tester.

**Cost.** If the only tracker that is up restarts, a second viewer with the same ticket may get the seat, and the first then loses it. One that has lost its seat must wait while all trackers are down.

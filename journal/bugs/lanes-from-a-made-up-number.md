# Two packets from one member stopped all lanes of its receivers

**Showed.** With 25 real viewers, a member sent one row with a number far ahead, and one that raised the alarm. The audience played a tenth of the next 29 s.

**Cause.** The alarm renews all lanes from the oldest segment under way, and that was the made-up one. An order that begins there owes nothing, and so is never late.

**Fix.** Lanes are renewed from no later than the segment after the newest verified. And whatever its cause, an order that begins over 2 s ahead of a segment that was
born since is placed again.

**Test.** `Ordering.LanesDoNotStartOverAtAMadeUpNumber`, `Ordering.ALaneThatBeginsAtAMadeUpNumberIsOrderedAgain`. The attack now leaves all 25 at 100%.

**Found by.** An independent tester.

**Cost.** Not measured.

# One member froze all below it with made-up numbers or rows

**Showed.** Viewers froze for 5 to 10 s, in three ways: by two rows a second with numbers that had just expired, by 300 a second with numbers far
ahead, and by one false row ahead of its sealed twin.

**Cause.** A young entry at the front of the store kept all behind it, until the store was full. A dropped segment left its want, until that table was
full. And dropping a false row could leave full rank, which nothing checked.

**Fix.** A verified segment that expires takes all lower numbers with it, for good. A want goes with its segment. Rows are put back only to one short
of full rank.

**Test.** `Store.AMadeUpNumberWithAFreshBirthKeepsNothingBehindIt`, `Fetching.MadeUpNumbersThatTheStoreHasDropped...`,
`Assembling.AFalseRowAheadOfItsSealedTwin...`.

**Found by.** An independent tester.

**Cost.** After poison, a segment may need one more packet. Not measured.

# After a day in one term, a pair could not be restarted, or its export failed for good

**How it showed.** Servers that had been started 27 hours before got no clock after a restart, for up to an hour, and `--force` failed too. After 28 hours, a restart opened a term that nobody had ever held.

**Cause.** A segment's term is read from its number and its birth. Numbers rise thirty times slower than the clock, so after a day they passed for the term before. For an hour they then even
seemed to prove a time in the future.

**Fix.** An elected origin's numbers jump to the clock once they are 26 hours behind, or 14 while there is no input. Such a number counts as a time only for a run that stays in its term, and
not if a later term is known. A recorded end excuses a witness's segment by its number, and not by its term.

**What is left.** An origin without partners, whose key once had them, does not jump. It can still wait in that hour if it has lost `KEY.used`.

**Test.** `LongRun.*`.

**Found by** an independent tester.

**Cost.** A show that never pauses has a new run each 26 hours. The simulated viewer then pauses for under 0.5 s; real ones were not measured.

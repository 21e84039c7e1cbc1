# Local times that reached over an end hid a lost part

**How it showed.** The export lacked the next event's beginning, and succeeded.

**Cause.** A range answered only for the numbers of the events that it had found.

**Fix.** Times without `--event` answer for everything up to the neighboring clips.

**Test.** `Proof.TimesThatReachOverAnEnd*`.

**Found by** an independent tester.

**Cost.** Not measured.

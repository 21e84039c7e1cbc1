# The control room said "Ended" while the end waited

**How it showed.** `broadcast` waited for a safe number, with input, and End was pressed. The badge and `/healthz` said that the event had ended, and the reason for the wait was gone. No end was stored.

**Cause.** The verdict followed the organizer's wish.

**Fix.** It says "Ending", with whatever holds the end up, until the end is stored.

**Test.** "an event is not called ended while its end waits" in `tests/product/truth_test.mjs`.

**Found by** an independent tester.

**Cost.** None.

# End never took effect on a server that was held up again and again

**How it showed.** `broadcast` was stopped for 250 ms of each second, as a throttled machine is. 35 s after End it was still recording, in 5 of 5 runs.

**Cause.** [Our own fix](end-in-a-pause-lost-input.md) began its wait anew after each pause, also after End.

**Fix.** What comes after End is not owed. A later pause now only holds up a wait that has begun. The same server then exits in 7 to 9 s (four runs), and 12 of 12 exports after one long pause are still whole.

**Test.** `Ingesting.PausesAfterAnEnd...` fails without it.

**Found by** an independent tester. **Cost.** None that we know of.

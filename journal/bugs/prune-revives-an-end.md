# A prune revives an end that was taken back

This was mended later, and its test is now a plain one. The rest tells what was thought at the time.

**How it shows.** The origin's input ended while the standby was paused, and the standby went on exactly, so that is one event. After a prune of it, the later events have numbers one higher, and `--event 3` succeeds with show 2.

**Cause.** The end's note stays. Only the segments on both sides of it show that it was taken back.

**Not mended, and no fix has been built.** To remove the note is no use, since a partner sends it back. It takes a new kind of note, which is written before the prune and copied like an end. There was no time to test that.

**Test.** `Aging.AnEndThatWasTakenBack...`, expected to fail.

**Found by** an independent tester.

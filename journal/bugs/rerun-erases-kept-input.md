# Showing the same video again deleted kept input

**How it showed.** The middle of an event was only kept. The same file was shown as the next event, and the first one's export then lacked those frames, with status 0.
A pair did it on both disks, a day later, if only the intro was the same.

**Cause.** A stored frame with the same picture, sound and timestamp counted as the kept one, whenever it was born. So a catch-up's copies of a rehearsal could also
strike off the show. And an export took a lone origin's later run of the same video for the kept input itself, under a wrong clock, and left that out.

**Fix.** An equal frame that was born over 8 s apart counts only if it was born while this server read that very run of timestamps. A lone origin's input is compared only with
what the same process stores, and what it finds only with what was stored before. An export believes in a wrong clock only for frames that were read before the origin had numbers, and not if the run has all of that input.

**Test.** `tests/recording/rerun_test.cpp`.

**Found by.** An independent tester. The export's part came from reading the code, and a second tester showed that its first rule missed a short run.

**Cost.** If a partner's clock was wrong by more than the stretch that it kept is long, and it was stopped before it learned the time, that stretch stays, and an export may have it twice:
nothing tells it from a second showing. Two showings whose equal frames are less than 8 s apart can still count as one.
Short loops [were mended later](round-of-a-loop-passed-for-another.md).

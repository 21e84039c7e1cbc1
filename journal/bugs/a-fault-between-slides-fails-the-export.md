# With slides, a short fault fails a whole export (open)

**Found by** a test of the core, with slides 8 s apart.

**How it showed.** The primary's line failed for 2 s across a slide. The export was whole, and failed with "the streams of two muxers meet" (8 of 11 runs). With two pauses it had a slide and 10 s of sound twice, and failed too.

**Cause.** Takes are chosen picture by picture, and a picture begins at the first tables after the one before. With tables on a timer, a slide so owns the 8 s of sound *before* it, or after it where a log ends.
Two versions of one slide then cover different seconds, and the seam lies further from equal sound than a cut looks.

**What was tried.** Counting lost sound against a version whose sound lasts over 1 s mended the test, but not the real folder: there the standby's run began inside the slide, and neither version was marked as lacking sound. It was taken out again.
Sound needs moments of its own where pictures are over 1 s apart.

**Test.** `Kept.AFaultBetweenSlides…`, which is expected to fail.

# `--from` and `--to` did not cut inside kept input

**How it showed.** The export had more than was asked for.

**Cause.** A range was two segments.

**Fix.** [One walk](kept-input-in-wrong-event.md) puts clips and kept input in their events, and a range is two places in that order.

**Test.** `Kept.TimesCutKeptInput*`.

**Found by** an independent tester.

**Cost.** Not measured.

# A pair's folder can take twice `--keep-mb` (open)

**Found by** a developer.

**How it shows.** The standby's version of the video is kept beside the segments, and does not count. Input that exists only in the spool does count.

**Cause.** A spool file goes once the segments are unbroken from 8 s before it to 8 s after. Near a seam or a gap an export needs both versions.

**Measured.** With `--keep-mb 10` and 1 Mbit/s by RTMP, both folders held 11.9 to 12.1 MB from 90 s to 180 s, with one encoder and with two. Twice the allowance takes a seam or a gap every few seconds.

**Not mended.** Counting both versions would keep less than the newest N MB of the show, and removing one would cut holes. Too much on the disk is the lesser harm, so neither was built.

**Test.** `Spool.APairWithManySeams…` is expected to fail, and bounds the size.

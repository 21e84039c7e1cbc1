# SRT input was lost while the origin was held up

**How it showed.** After a pause of the origin of 36 s, an SRT connection never went on. After one of 85 s, in which the encoder had closed, 380 of 600 confirmed pictures were gone without a word.

**Cause.** We stopped reading from libsrt while the pipe to the origin was full. libsrt does not go on once its buffer has filled, and frees it a minute after a close.

**Fix.** A thread of its own writes to the pipe, and up to 128 MB wait for it. If that fills too, the log says so.

**Still open.** Any room has an end, and SRT cannot make a live encoder wait. Writing to disk would not help where it is the disk that holds the origin up.

**Test.** In `product.srt`, "an origin that is held up...". `Spool.ItHasRoom...` is expected to fail.

**Found by** an independent tester.

**Cost.** A thread, and some hundred MB while the origin is held up for minutes.

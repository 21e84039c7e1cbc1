# An SRT encoder with FEC lost packets in an outage

**How it showed.** Eight outages of 0.5 s cost 38 and 87 kB of the recording, and the picture stood still for 10 s at each hole. With `arq:always` nothing was lost.

**Cause.** By default libsrt leaves the reports of losses to the FEC filter, which seems to omit some after a burst. The caller chooses that, and a listener can only force FEC on all.

**Fix.** Such a caller is refused, with the reason.

**Test.** In `product.srt`, "FEC that does not ask again...".

**Found by.** An independent tester.

**Cost.** Those encoders must turn FEC off, or set `arq:always`.

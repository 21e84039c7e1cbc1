# Slides without sound were exported with a length of 0 s

**How it showed.** Seven pictures, 2 s apart, lay within 67 microseconds in the mp4. The export exited 0.

**Cause.** Any step of over 1 s in the timestamps was taken for an encoder's restart, and closed up.

**Fix.** A step is no break as far as the segments' births confirm it, if neither a number nor a packet is missing.

**Test.** `Splitter.SlidesKeepTheirTimeButBreaksAreClosedUp`.

**Found by** an independent tester.

**Cost.** An encoder that freezes for some seconds now leaves a still picture of that length in the file.

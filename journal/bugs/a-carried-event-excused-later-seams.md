# A carried event excused the bad splices of later events

**Found by** a test of the operator's tools.

**How it showed.** An export of a whole folder exited 0 with an unproved splice, if the folder's first event was carried. If a later one was, `--out` wrote gray pictures.

**Cause.** Only the first tables were read to tell whether the stream is carried.

**Fix.** The tables are followed throughout. A seam is excused only where the stream is carried, and `--out` and `--site` refuse any carried part.

**Test.** `Kept.ACarriedEventExcusesNoSeam…`.

**Cost.** None known.

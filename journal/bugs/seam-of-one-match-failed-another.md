# An unproved seam in one match failed the export of its neighbor

**Found by** the check of the recording.

**How it showed.** A server crashed 3.5 s into match 2. Match 1, which had exported well, then failed, naming a time inside match 2.

**Cause.** Every unproved seam within 8 s of an export counted against it, unless the End lay inside the seam.

**Fix.** A seam that an End parts from the export does not count, on either side.

**Test.** `TwoSlates.EachEventExportsItsOwn`.

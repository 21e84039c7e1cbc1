# `broadcast` refused the trackers that a large event needs

**How it showed.** docs/sizing.md asks for 11 trackers for 200,000 browsers, and says that a link holds 16. `broadcast` refused more than 8, and so did `watch` and `relay`.

**Cause.** The page and the trackers had been given room for 16, but not the native link.

**Fix.** It holds 16.

**Test.** `BadInput.CheckRefusesWhatCouldNotStart`.

**Found by** a check of the documents against the code.

**Cost.** None.

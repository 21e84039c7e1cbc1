# An event that went on without tickets opened its paid part to rewind

**Found by:** the check of the audience's servers.

**How it showed:** After a restart without `--tickets`, anyone got the earlier slices.

**Cause:** Access went by the present beacon, and the archive did not know the rule of a run.

**Fix:** Each run with tickets has a `.paid` note, which partners copy. An open head begins after the last such run, and every server drops its head when the event opens. A local file would have missed a replaced standby. Runs that older programs recorded have no note.

**Test:** `product.rewind_restart`, `past.PastSite.AnOpenRunServesNothing…`.

# An export exited 0 with half of a pair's event

**How it showed.** A primary that had crashed in mid-event was once started without `--partner`, and then exported 174 of 420 pictures in silence. So did a backup that had been added to since the server last ran alone.

**Cause.** The file `alone` turned off the doubt about the end for every run, also for elected ones. A start with partners removed it, which a backup never learns.

**Fix.** The newest run says itself whether it was elected. A start without partners inside a pair's event stores a `cutoff` marker, which outlasts an End and later events, until the partners meet. A start with partners rewrites `alone` instead of removing it.

**Test.** `AbsentPartner.NeitherAStart*`, `.ALaterEvent*`, `.ABackup*`.

**Found by** the check of the operator's tools.

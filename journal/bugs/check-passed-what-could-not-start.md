# `check` passed settings with which the role could not start

**Found by** the check of the operator's tools.

**How it showed.** It exited 0 for an `events` or `trace` path in a missing folder, for one TCP port given twice, and for an empty `api/settings.json`.

**Cause.** The start found those by opening and binding. `check` must do neither, since the role may be running.

**Fix.** A role lists its output files and TCP ports, and `check` judges the lists. `broadcast` reads its stored settings in both cases. A first try asked the parser for the flags' values, which misses those from a settings file.

**Test.** `product.check`.

# Marks that the disk refused passed for none, and damage showed in no health state

**Found by** a review of the code.

**How it showed.** With `newest`, or both marks of a spool file, unreadable, an export succeeded without knowing how far the files had been synced. A server that had found damaged segments only logged it.

**Cause.** A failed read and a missing file gave the same value.

**Fix.** The export names the file and fails. A start takes every record for synced then, so it cuts nothing off, and it fails if it cannot list its markers. A server with partners warns "Recording damaged" until the segments are replaced.

**What is left.** A lone server does not read its archive back, so only an export finds its damage. A listing that fails just after another of the same folder has succeeded still counts as empty in a few places.

**Test.** `Spool.AnExportFailsIfItCannotRead…`, `Scrubbing.DamageIsInTheStatus…`, `AdviceTest.NamesDamage…`.

# A run of 45bcb271 in between changed an ended event's recording

**Found by** the check of upgrades.

**How it showed.** The old program used id 2 again, and the next upgrade gave event 2 its recording.

**Cause.** The import from the settings took the higher ordinal.

**Fix.** It leaves an event alone that the ledger has closed.

**Test.** None but the check's script.

# `--event last` gave the previous match while only an unheard partner had the last

**Found by** a test of the rule for unheard partners, on real processes.

**How it showed.** Event 2 was begun, and only the cut-off standby had its encoder. Its End was rightly 202. But `--event last` and the whole export wrote event 1, and exited 0.

**Cause.** The doubt was weighed only against events that had video here. That was meant to spare a pair that is started and stopped in turn after its last event.

**Fix.** The ledger tells the two apart: a start only opens an event, and the organizer begins or ends one. Such an event that is not known to be empty brings the doubt to these exports.

**Test.** `SilentPartner.TheLastEventMayBeOne…`.

**Cost.** After a Begin without video, both servers must have been heard for `--event last`. The event's number needs no such thing.

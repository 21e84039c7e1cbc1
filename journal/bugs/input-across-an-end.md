# Input was spliced across an End, or fell between two events

**Found by** the check of the recording.

**How it showed.** Two events with one slate were joined at it. An opening that only a cut-off standby had read was in no event. End dropped the standby's last 0.4 s.

**Cause.** The reserve was tied to the ended event's last segments. All of a take counted as running on from the ended event. The spool assumed that the primary would publish its last input.

**Fix.** The reserve forgets an ended event's pictures, a marker dates each opening, and everything is spooled before the seal. See [the ledger](../event-ledger.md).

**Test.** The suite `Seated` covers the change of events. The three cases were rerun on the real programs, and have no tests of their own.

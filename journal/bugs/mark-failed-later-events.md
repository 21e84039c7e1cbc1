# A mark as incomplete failed every later export

**How it showed.** A survivor whose partner never came back ran a faultless event a week later. `--event last` failed, and `--accept-holes` would have hidden real holes too.

**Cause.** The mark applied to every excerpt, and only a partner clears it.

**Fix.** It does not apply to an event that was published without partners, on a server that still runs alone.

**Test.** `Proof.AMarkAsIncomplete*`.

**Found by.** An independent tester.

**Cost.** None known.

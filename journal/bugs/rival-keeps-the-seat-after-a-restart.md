# After both origins restart, a second person can keep the seat (open)

**Found by** the check of the clients and connectors.

**How it showed.** 2 of 12 holders were told for good that their ticket was in use, and up to 6 of 12 after a revocation. A handover or a failover displaced none.

**Cause.** `Door::standing` grants a refused seat once no tracker has answered for 1.5 s (by reading).

**Fix.** None; there was no time.

**Test.** None yet.

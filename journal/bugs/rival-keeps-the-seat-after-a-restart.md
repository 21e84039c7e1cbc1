# After both origins restart, a second person could keep the seat

**Found by** the check of the clients and connectors.

**How it showed.** 2 of 12 holders were told for good that their ticket was in use, and up to 6 of 12 after a revocation. A handover or a failover displaced none. Five later tries on real processes did not show it.

**Cause.** `Door::standing` granted even a refused seat once no tracker had answered for 1.5 s. So the second person had video when the trackers came back, and was as good a holder as the first.

**Fix.** Silence lifts no refusal, for the ten minutes that a door remembers one. A holder that was never refused still gets in while trackers are down.

**Test.** `OneSeat.IsNotGivenToOneWhoWasRefusedWhenTheTrackersFallSilent`.

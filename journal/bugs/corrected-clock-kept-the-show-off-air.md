# After a fast clock was set right, nothing went on air for as long as it had been ahead

**Found by** the check of the operator's tools.

**How it showed.** A server that had published under a clock an hour fast was restarted with the right time. It said that the clocks were behind, and waited for an hour.

**Cause.** The disk could only refute a reading of the event clock, because it might be an old copy.

**Fix.** A folder shows whether it is a copy. If it is not, and neither the key's mark nor a tracker knows more, the event clock goes on [just after the last time in it](resumed-clock-runs-ahead.md). Trackers and viewers first get 3 s to tell the running clock. A partner's later segments move the reading on.

**Cost.** The recording's local times stay ahead until the server has been down for that long. An empty or restored folder still waits. If the key has meanwhile been used with another folder, all clocks are set back, and no witness is left, numbers can come twice.

**Test.** `Restart.GoesOnFromItsOwnFolder…`. `Restart.WaitsWhenAllClocksAreBehindTheDisk` has the copy.

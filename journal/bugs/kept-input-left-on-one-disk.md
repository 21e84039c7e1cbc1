# What only the standby got near the end was not in its partner's export

**How it showed.** Without etcd, the acting server's feed stopped 10 s before the standby's, and the event was ended. The acting server's export succeeded without those seconds, so an organizer might have deleted the only copy.

**Cause.** Kept input was copied only once the archive had gone past it, which never happens at the end.

**Fix.** At the end all kept input is offered, and neither server leaves while pieces of it are moving, for two minutes at most. A second tester found that a third server left before the offer, so it now waits a second.

**Test.** In `product.standby_health`, "the show's last seconds...".

**Found by.** An independent tester.

**Cost.** A server that has kept input exits at least a second later. It is copied at 4 Mbit/s.

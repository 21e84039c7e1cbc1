# Published segments died with their only disk while the standby ran

**How it showed.** The acting machine was lost with its disk. Segments that it had published, and viewers had played, were in neither archive: 7 or 8
after the copy had stalled for 0.2 s, 91 after the copy's link had been down for 3 s, and about 50 when it had been cut off from its partner and etcd.

**Cause.** `published` and the first push waited for one disk. The copy followed, and nobody waited for it.

**Fix.** `standby/clearance.h` holds a stored segment until a partner's heartbeat confirms its fsync, or until etcd's record says that the origin is
alone. A partner confirms only the highest term that it knows. If only TCP is down, `standby/detour.h` carries new segments over the mesh's port.
The receipt is in the heartbeat, and not on the link for copies, so that it serves both ways. [docs/standby.md](../../docs/standby.md#degraded-mode) has the rules.

**Tests.** `tests/standby/two_disks_test.cpp`, and the promise "two disks" in every schedule of `mixcast-lab failover`.

**Found by** an independent tester and an outside review.

**Cost.** Every segment waits for a round trip between the servers and a second fsync: on one busy machine, four viewers decoded at a median age of 104 ms with
a standby and 98 ms without (one run each). A handover waits for both disks, up to 1.5 s. A standby's failure delays segments once, by 0.2 to 0.5 s and a
write to etcd. An origin that loses its partner and etcd together shows no picture until it is ordered on. Heartbeats and etcd's record have a new format.

**No fix is possible for that lost picture** (`KnownIssue.AnOriginThatLosesItsPartnerAndEtcd...`). Such an origin sees just what it sees when it is cut off and has been replaced. Whatever it published then
would be on one disk, and its successor could not know of it.

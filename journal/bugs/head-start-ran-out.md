# After an outage of etcd, a restarted origin passed over its fit standby

**How it showed.** etcd was down, the acting origin died and was back 10 s later, and then etcd returned. The restarted server won, although the standby
had read every frame. 11 s of the show were in no archive.

**Cause.** A partner with more input has a head start. That was counted from the holder's silence, so it ran out while nobody could be elected.

**Fix.** It is counted from etcd's return too (`Election::should_fill_vacancy`).

**Test.** `Failover.AStandbyThatHasAllTheInputGoesFirstThoughEtcdWasDownForLong`.

**Found by** an outside review.

**Cost.** After an outage of etcd, a server with less input waits up to 3 s longer. Not measured.

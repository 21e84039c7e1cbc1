# A handover that was reported as refused took place seconds later

**How it showed.** etcd froze for 8 s just as `handover` ran. The command said that no standby was ready, and when etcd thawed the standby took over, in 2 of 19 tries.
An organizer who then stopped the "standby" stopped the show.

**Cause.** The standby's write timed out, but lay in etcd's socket and was carried out later. The command knew only success and refusal.

**Fix, in part.** Once the origin has named a successor, or a ready standby has taken the request, the command says that the takeover may still happen. It still exits 1.
The winner could decline such a term, but the write has deposed the origin by then, so that would stop the picture.

**Test.** `HandoverRequest.That...IsNotReportedAsRefused`, and `KnownIssue.AHandoverCanHappenLongAfterItWasAskedForIfEtcdFreezes`.

**Found by** an independent tester. **Cost.** None.

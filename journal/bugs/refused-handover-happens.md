# A handover that was reported as refused took place seconds later

**How it showed.** etcd froze for 8 s just as `handover` ran. The command said that no standby was ready, and when etcd thawed the standby took over, in 2 of 19 tries.
An organizer who then stopped the "standby" stopped the show.

**Cause.** The standby's write timed out, but lay in etcd's socket and was carried out later. The command knew only success and refusal.

**Fix.** No write can be called back, so a handover no longer rests on one. A standby that the origin names, or that is ordered on, takes its term at once, and tells etcd afterward.
That is safe, since terms have one owner each, and nothing is published without the partners' receipts or a write to etcd. The command also exited 0 if the same server came back in a later term, and now
demands another owner. A standby that was paused just then [could still take over late](paused-standby-took-over-late.md).

**Test.** `Fitness.AHandoverHappensAtOnceOrNeverThoughEtcdFreezes`, `HandoverRequest.*`.

**Found by** an independent tester. **Cost.** None.

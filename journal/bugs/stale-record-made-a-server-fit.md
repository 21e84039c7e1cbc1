# A standby that lacked 10 s said 200 and went on air

**How it showed.** It was down while the origin published alone, and etcd was away. The origin died, and etcd and the standby came back. Its export rightly failed.

**Cause.** With the partner dead, fitness went by etcd's record, which stands still in an outage. Trackers and viewers were asked only after the takeover.

**Fix.** Their highest number counts for fitness too, at 0.1 s for each segment beyond the record. Where none of them has heard more than etcd, nothing can tell it from an origin that died then.

**Test.** `Fitness.AWitnessShowsThatAStandbyIsBehind...`.

**Found by** an independent tester.

**Cost.** Such a server waits for its partner or `--force`, also if it lacks only ten short segments, and also with an empty disk and a wiped etcd.

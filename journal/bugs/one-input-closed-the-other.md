# The end of one server's input closed that of a standby which was away, or had a hiccup

**How it showed.** The origin's input ended while the standby was paused, cut off, or without input for a second. The standby closed its live input, and all exited 0. The rest of the show was recorded nowhere.

**Cause.** Only etcd's record said whether an end was the organizer's. A heartbeat did not, and an input counted as gone after 0.6 s.

**Fix.** Heartbeats say it too. Only the organizer closes an input that is open and has brought video in the last 10 s, and an origin whose own has ended waits that long for its partner's.
A server that closes a silent input says so.

**Test.** `End.OfOneServersInputDoesNotCloseThat...`, `End.OfOneServersInputWaitsOutAHiccup...`.

**Found by** an independent tester. **Cost.** If one input ends and the other only falls silent, the event ends 10 s later.

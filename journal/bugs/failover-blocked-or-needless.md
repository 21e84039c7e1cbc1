# A silent name server stopped failover, and a standby without input deposed the origin that had some

**How it showed.** With etcd's members named, DNS silent and one member dead, no takeover came in 12 s. With the link between the servers cut, a
standby that had no input won a term, and the picture stopped.

**Cause.** Each new connection looked the name up again, with no deadline. A holder's silence counted whether or not the standby had anything to
publish.

**Fix.** The client keeps the last addresses, and looks them up on a thread that nobody waits for. A server without input stands only once the record
has lapsed. Still open: under etcd's default timeouts its own election can make a takeover last over 3 s, and nothing but etcd may name a winner.

**Test.** `Client.KeepsTheLastAddressWhileTheNameServerIsSilent` and `Fitness.AStandbyWithoutInputDeposesNobodyWhenTheLinkBetweenThemFails`.

**Found by** an outside review and an independent tester.

**Cost.** A member whose address has changed is found one try later. A dead origin is replaced after 2 s, not 0.5 s, by a standby that has no input.

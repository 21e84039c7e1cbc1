# An export exited 0 while its own disk showed that a partner might have more

**Found by** the review of the known limits.

**How it showed.** A server began an event with an empty disk, an empty etcd and a silent partner, and its export lacked what that partner had published. Or it lost etcd and its partner, its own input stopped, and the partner went on. The export exited 0 once the event was ended. An End also answered 200 where a doubt failed the export.

**Cause.** The proof doubted gaps, but not the time before the stream, or between its last picture and the End. The End looked only at the catalog's numbers, and at nothing on the server that had stored it.

**Fix.** An unsettled `blind` marker puts that event's beginning in doubt. A `cutoff` that etcd has not answered does so with the time before the End. An End runs the proof on the worst edit list that the catalog allows. If that has a doubt, it reads the event as an export does, and is 202 with `holes` until none is left.

**A try that was too wide.** The first version doubted the time before the End for every open term, every `cutoff` and every spool without a seal, and the beginning of every event after a blind start. An encoder usually stops before somebody presses End, so the export after a plain failover exited 1 until the dead server was back. Six tests that required success had to be turned round. It was dropped.

**Cost.** The first event of a pair whose standby has never run needs that standby, or `--accept-holes`. After a failover an End waits for one read of the event, unless the former primary is back.

**What is left.** Each of these leaves the same bytes as a partner that has simply died, after which the export must succeed:

| The silent partner | Test, expected to fail |
| --- | --- |
| was replaced, forced on air, and had input after ours stopped | `AnEndDoesNotWait…`, `ASuccessorWhoseInputCloses…` |
| only recorded what we did not get, and was not [lost together with our input](export-lacked-a-partners-input.md) | `APartnerThatIsSilent…` |

**Test.** `AbsentPartner.*`, `Terms.AnEventThatABlindServer…`, `Terms.AnOriginThatLostEtcdInAGap…`, `product.event_ledger`.

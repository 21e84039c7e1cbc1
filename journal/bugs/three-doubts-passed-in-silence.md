# A replaced key, a paid run and an event's id passed for want of a marker

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cut-off server exported video that came with a replaced stream key, with exit 0. | The export ignored admissions that etcd had yet to judge. | One that is over 2 s old is a hole. The word of all partners settles it too, or an outage of etcd would hold up every End. | `product.replaced_key` |
| Rewind gave away a paid run that had no marker. | Paid runs were marked, so a lost marker opened them. | Free runs are marked. | `PaidPast.*` |
| A restored server used an event's id again. | Only video advanced the key's mark. | The mark has a second line with the running id. The first is another thread's, and says whether the key is new. | `product.event_ledger` |
| Rungs got their default names. | A failed read of `rung-names` passed for no file. | It is an error. | `RungNames.*` |

**Wrong guess.** Rewind first began after the last unmarked run, as it had after the last paid one. But a server that dies just after its first segment leaves such a run, which would have closed all that came before.
An unmarked run is now a hole, and no slice beside it is final.

**Cost.** An event that goes on across the upgrade cannot be rewound to before it. Each free run syncs one more marker.

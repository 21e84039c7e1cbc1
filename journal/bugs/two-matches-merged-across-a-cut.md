# Two matches became one recording across a cut

**Found by** the retest of the fixes for events.

**How it showed.** The primary was cut off from its standby and etcd. The standby ended match 1, and began and ended match 2. Then they met. On real processes, with the cut made by nftables:

| Match 1 went to | Match 2 went to | Outcome |
| --- | --- | --- |
| the primary | the standby | Both Ends were 200 with `recording: 1`, and that export exited 0 with both matches. |
| the standby | the primary | `--event 1` was refused, so the first End stayed 202. |
| both | the primary | The second End was 200 with `recording: null`. |
| the primary | the primary, or both | The first End stayed 202. |

**Cause.** Two things were believed that a cut makes false: that an ordinal names one event, and that a record names the event in which it was stored.

**Fix.** Runs of two of the API's events are never one recording. A `recording` is looked up by the API's id. What a cut-off primary has stored is dealt out by the ledger's times, and markers keep the result. [The decision](../missed-ends.md) has the options and the costs.

**A wrong guess.** The first reproduction passed without the fix. Its servers shared one key file, and learned each other's ordinals from `KEY.used`.

**Test.** `product.cut_events`, of which each story fails without the fix, and `MissedEnd.*`.

# A new disk for an idle primary failed the next match for good

**Found by** the check of the operator's tools.

**How it showed.** Before any encoder had connected, the primary was stopped and given a new disk. The match that followed was whole, but End stayed 202 and both exports exited 1.

**Cause.** Only the old disk said that its term had published nothing.

**Fix.** A primary that stops without having had input seals its term in a last heartbeat, which names the term as its own heir. An earlier version ignores that.

**Not chosen.** Excusing every lost term that had no leave. Such a primary may have been cut off and forced on air.

**What is left.** The doubt stays if that primary crashed, or that one datagram is lost, and its disk is replaced.

**Test.** `product.end_verdict`, "is confirmed for a match before which the idle primary got a new disk".

# One stage's expired credential kept an edge from starting

**Found by** reading the edge's code.

**How it showed.** An edge with two stages exited at its start, although a running one drops only that stage.

**Cause.** Each link's credential was checked for expiry as a setting.

**Fix.** The start fails only if all have expired, and otherwise warns. `mixcast check` still fails.

**Test.** `product.edge_stages`.

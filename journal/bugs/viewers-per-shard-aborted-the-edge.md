# `--viewers-per-shard` over 8,064 aborted the edge

**Found by** a test of the servers' limits.

**How it showed.** The flag took up to 20,000, `check` exited 0, and the edge failed an assertion at its start.

**Cause.** A shard has 8,192 slots for links, and keeps 128 spare. The flag's limit was a number of its own.

**Fix.** It is `ShardRelay::kMostViewers`, which follows from those two. The other numeric flags were read against the assertions in `src`: `--shards` and the delays already take their limits from the code, and no other reaches one.

**Test.** `product.check`.

**Cost.** None.

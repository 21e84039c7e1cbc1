# A ladder that falls back to one program costs a rung's viewers 4 s (open)

**Found by** the check of the clients and connectors.

**How it showed.** Both viewers of the lower rung lacked 120 pictures, where 2 s are promised (2 of 2 runs, no control). When the ladder returned, the log said that pictures of 180 and 90 lines have the same size.

**Cause.** Not traced. The message comes from `flaw` in `ladder_splitter.cpp`.

**Fix.** None; there was no time.

**Test.** None yet.

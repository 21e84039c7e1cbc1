# A joiner behind a symmetric NAT was dropped by every neighbor

**Found by.** CI, in `scenarios/browser-crowd.toml`, after an unrelated change had reshuffled the run.

**How it showed.** One far phone of 2,000 viewers first played after 18 s (simulated). The next slowest of the first 700 took 11 s.

**Cause.** A full host drops an idle link after 1.2 s, and a captive joiner's after 6 s. But a joiner counts as captive only once a tracker has proved it.
That takes a statement, its answer from a tracker that knows the joiner, and the joiner's next status, which together mostly took over 1.2 s. So the phone lost each batch of neighbors before its bid counted.

**Fix.** The longer trial goes by the joiner's own word. A lie buys an idle link for 6 s. The bonus in the auction still needs the proof.

**Test.** `scenarios/browser-crowd.toml`, in `make simulate`.

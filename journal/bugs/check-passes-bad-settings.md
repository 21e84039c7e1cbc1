# `check` passed settings that could not start

**How it showed.** It passed a bad key, a missing poster or certificate, partners without a key, and an origin's unusable folder. `check broadcast --title` with an empty variable went on air. Flags that need each other were refused if one was in the file, and `--relay [::1]` always. Eight `--tracker` gave a link that `watch` refuses. `ticket` aborted on a full disk.

**Cause.** Those files were opened only at the start, and `--check` was appended last, where `--title` took it for its value.

**Fix.** The role's own check opens them, and judges flags that need each other after all sources are read. `--check` comes first. A pipe is left for the start: our first fix emptied it, as a second tester found.

**Test.** `BadInput.CheckRefusesWhatCouldNotStart`, `CheckPassesWhatCouldStart` and `TicketsForAFullDiskGiveAnErrorAndNoCrash`.

**Found by** an independent tester.

**Cost.** A lone `--web-cert`, `--web-key` or `--safety-net-kbps` exits 1, not 2.

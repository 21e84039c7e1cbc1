# `archive prune` and `export` took another archive than the server's

**How it showed.** With `MIXCAST_DATA` set, `export --event last` gave an earlier event from the default folder, and `prune` deleted files
there.

**Cause.** Only roles read the environment and the configuration. The control room's advice to prune named no folder either.

**Fix.** `archive`, `ticket` and `handover` take `data` and `key` as the server does, and ask for the flag if `[broadcast]` and `[origin]`
differ. `archive` names a folder that was not typed, and the advice has `--data`.

**Test.** `ServersFiles.*` and `Judging.TheAdviceToPruneNamesTheArchive`.

**Found by.** An independent tester.

**Cost.** Not measured.

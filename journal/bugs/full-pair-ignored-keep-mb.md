# A pair with full disks never went on with `--keep-mb`

**How it showed.** Both were restarted with that flag, as their error had said. Nothing was pruned, and both said "No fit server" for good.

**Cause.** Only a write pruned, and a server without room is unfit, so it writes nothing.

**Fix.** A start prunes too.

**Test.** `Aging.AStartPrunesWithoutWaitingForAWrite`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** Not measured.

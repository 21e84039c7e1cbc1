# An export that ended in kept input could stop short, and succeed

**How it showed.** After one failed read, or if the origin published that input during the export, up to all of it was left out without a word.

**Cause.** A running server removes kept input once it is published, so any failure after the last segment was taken for that.

**Fix.** Only the last 8 s of an export without `--to` are excused, and only if the file is gone with its marks. All else is named, and the export goes on with the next file.

**Test.** `Kept.WhatAnExportEndsWithIsMissedIfItGoesMeanwhile`. Seen to fail in a build with the fix taken out.

**Found by** an independent tester.

**Cost.** An export that races a long backlog fails, and must be run again.

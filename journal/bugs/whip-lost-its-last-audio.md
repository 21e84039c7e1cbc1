# A busy server lost the last audio of a WHIP publisher

**Found by** a test under load.

**How it showed.** In 1 of 5 runs the last 0.9 s were missing. The first change only logged that.

**Cause.** FFmpeg had 0.9 s to convert the rest, so that the next publisher need not wait.

**Fix.** It has 10 s, and an End waits with it. The cost: on so busy a server, the next publisher can get 409 for that long.

**Test.** `WhipSession.ASlowConverterMayFinish`.

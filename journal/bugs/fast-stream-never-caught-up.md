# Above 20 Mbit/s a standby never caught up

**How it showed.** At 24 Mbit/s, a standby that was down for 4 s fell from 18 to 87 MB behind in two minutes.

**Cause.** Segments go in order, so during a backlog `--copy-kbps` limited the live stream too.

**Fix.** For each byte that is published, one byte goes unpaced. The backlog shrinks at `--copy-kbps`, as the guide says.

**Cost.** While a partner catches up, replication takes the stream's bitrate more than before.

**Test.** `Lender.ABacklogShrinks*`.

**Found by** the check of the recording.

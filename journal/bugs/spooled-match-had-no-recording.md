# A match that was only spooled had no `recording`

**Found by** the check of the recording.

**How it showed.** One server took the encoder, and could not publish. The End answered 200 with `recording: null`, for good, though both archives came to have the video. Once the next match was exported with it in front.

**Cause.** Only runs have ordinals, and a close was final. Where no server had stored that End, nothing parted the spool from the next event.

**Fix.** A server that finds spooled input between the last End and this one adds `spooled` to the ledger, and stores the time of the End. The recording is then 1,000,000 plus the id, and the export finds it by the ledger.

**Not chosen.** An ordinal of its own: the next event may have taken that by the time the spool arrives. The name `1.1`: it is no integer, and may differ between servers.

**Tried and dropped.** Confirming "no video" only in sync with every partner. An empty event could then not be ended beside a dead standby, which a test requires.

**What is left.** While the only disk with the spool is away, the End says null. Once it is back, the event gets its recording, and `event.ended` comes again. After 100 later events, only the name in `archive events` works.

**Test.** `SpooledEvent.*`, `product.event_ledger`.

# A handover was taken back within a second

**How it showed.** The only viewer watched through one server's WebSocket. After a handover to the other, the first took over again at once.

**Cause.** An origin that no viewer has reached for 5 s yields to a standby that they do reach. Those 5 s counted its time as a standby too.

**Fix.** They count from the term's beginning.

**Test.** `Electing.ASuccessorThatNoViewerHasCalled...`.

**Found by** a developer, with a real browser. **Cost.** None.

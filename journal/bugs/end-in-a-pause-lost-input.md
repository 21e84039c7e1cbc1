# An End or a stop that waited for a paused server lost what had arrived in the pause

**How it showed.** `broadcast` and its `mixcast-ingest` were paused for 3 s, in which the encoder sent 2 s more, and End or SIGTERM was given. In 13 of 30 runs the export lacked those 60 pictures, and nothing said so.

**Cause.** An empty pipe without [a lock](end-dropped-unread-input.md) passed for "nothing waits". It looks the same while `mixcast-ingest` has yet to wake and find its sockets full.

**Fix.** For 400 ms after a pause of its own, the origin takes it that more waits. So it does while `mixcast-ingest` alone is stopped, and for 400 ms after. Then 30 of 30 runs were whole.
If that stays stopped, End gives up after 10 s and a stop after half a second, and the log says so.

**Still open.** It is a wait, and no proof: a `mixcast-ingest` that gets no turn for 400 ms, though the origin does, is still taken to have nothing. We have not seen that. `Ingesting.NorDoesItEndBefore...` is expected to fail.

**Test.** `Ingesting.AnEndJustAfterAPause...`, `Ingesting.AStopJustAfterAPause...` and `Ingesting.AnEndWaitsForAPausedWriter...`.

**Found by** an independent tester.

**Cost.** Just after a pause, End takes up to a second longer, and a stop half a second. One more system call in each turn of the origin's loop.
So a stop within 150 ms of such an End can leave one server of a pair not ended (5 of 5 runs). It says so, and its export fails.

# An End or a stop passed over a hung input process whose sockets were empty

**Found by.** A test of the core's record showed it with datagrams in the socket. That case was mended first, and a reading found the rest.

**How it showed.** `mixcast-ingest` hangs asleep, with input in SRT's latency, in libsrt's buffers or under 2 kB in a TCP socket, or while it should fetch HLS. End is 200 at once.

**Cause.** The origin asked the kernel for signs of work, and took their absence for a yes.

**Fix.** [The process must answer](../one-word-for-a-loss.md#the-roll-call). Silence for 10 s at an End, or until a stop's time is up, is a loss.

**Test.** `InputLoss.AnEndThatTheWriterDoesNotConfirmIsOne`, `SoIsAStop` and `AnEndThatItConfirmsLateIsNone`.

**Cost.** One sleeping thread. A hung process fails the End though nothing may have been sent to it.

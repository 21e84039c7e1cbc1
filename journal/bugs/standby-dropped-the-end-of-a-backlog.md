# At End, a standby dropped the last of a backlog that it had read

**How it showed.** `product.held_up` failed in 3 of 18 runs, under the sanitizers on busy cores. A paused standby had got 9 s of video, and exported 7.9 s of it.

**Cause.** At End a standby does not keep what was born in the last 400 ms, which is taken to be on its way from the partner. But a backlog that came faster than live is in part dated when it is read, and so looked like that.
The test mostly passed because a second of context is kept too, or because the sender had been refused at first.

**Fix.** The standby draws that line only once it has closed its input, and never before the last read of a backlog.

**Test.** `Ingesting.AllOfABacklogIsBorn...`, and `product.held_up`, which now asks for half a second more.

**Found by** a developer, who ran the real-time tests under load.

**Cost.** After a backlog, up to 400 ms more can be kept and exported.

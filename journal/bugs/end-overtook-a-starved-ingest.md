# End could overtake the last input

**Cause.** After End the origin waited 400 ms for `mixcast-ingest` to announce a backlog. One that got no CPU for longer announced nothing.

**Fix.** The origin waits until it has seen every thread of `mixcast-ingest` asleep. Input that has arrived makes a thread runnable at once, whether
or not it gets the CPU. A lock on the pipe gives the process id.

**Not taken.** A question and an answer over a second pipe. The thread that answers would have to vouch for libsrt's threads, which it cannot.

**Test.** `Ingesting.AnEndWaitsForAWriterThatGetsNoCpu`.

**Cost.** A few reads of `/proc` at End and at a stop.

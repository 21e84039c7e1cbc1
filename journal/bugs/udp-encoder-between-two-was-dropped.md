# A UDP encoder between two others was dropped

**Symptom.** An encoder that ran for 1 s was missing from the recording if more followed at once, and the export succeeded.

**Cause.** Others' datagrams waited while the publisher might still speak. After its 2 s of silence the *newest* sender took over, and the rest were refused.
Its silence was then timed from when its backlog was written, so each takeover put the queue 2 s further behind, and datagrams expired after 2.5 s.

**Fix.** The oldest waiting sender follows, and silence is measured between the kernel's times of arrival. So a queue of any length unrolls at the pace at which it came, also after a pause of `mixcast-ingest`.
Nothing expires behind a UDP publisher. An End waits for a sender that may be next, which it did only after 0.5 s of silence, and a stop lets that sender in at once.

**Not chosen.** Letting a hot spare in by the times of arrival too. After a pause in which the socket overflowed, it would displace a publisher that is well.

**What is left.** A crash of `mixcast-ingest` in those 2 s loses what waits: it is not yet known to be the input, and so is not logged.

**Test.** `product.udp_succession`: five encoders of 1 s each, and three with an End just behind them. Both failed before.

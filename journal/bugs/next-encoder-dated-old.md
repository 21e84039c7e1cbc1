# A new encoder's input passed for a backlog

**How it showed.** On a busy core, `product.ingest` failed now and then: after one sender had stopped, no viewer played the next. The log said that the encoder had stalled. The recording was whole.

**Cause.** The first sender had begun with a burst of seconds, so its timestamps were ahead of the clock, and no longer trusted. Then their new start did not count as a new encoder. The pause passed for a stall, and the next sender's first burst confirmed it.

**Fix.** A break in timestamps that run at half the clock's speed or more is a new encoder.

**Test.** `InputDater.TheNextEncoderIsLiveThoughTheLastBeganWithALongBurst`.

**Found by.** The project's own test, beside a busy loop.

**Cost.** None is known.

# A caption stayed over another moment, or had its letters twice

**Found by** the check of the clients.

**How it showed.** After a seek to 0:02, the caption of 0:25 stayed. After a pause, "HELLO" read "HEHELLLLOO".

**Cause.** Nothing cleared the decoder, and a resume fed it the waiting pictures again.

**Fix.** The decoder follows the timestamps that are shown: a jump clears it, and it takes no timestamp twice. That also covers a restart of the encoder and the next event.

**Test.** `product.page_frames`.

# Forged calls kept an SRT encoder out

**How it showed.** Under 100 forged calls a second, the encoder got in 1 to 3 times of 10.

**Cause.** libsrt's cookie holds no secret, so forged addresses passed for proven ones and used up the 20 calls a second.

**Fix.** The printed address has a `streamid` that is derived from the event's key. Callers who give it have an allowance of their own. Calls with the encoder's own address could still
have the kernel drop its handshakes, as a tester found. That filter now lets the `streamid` through.

**Test.** `tests/product/srt_test.mjs`, "callers from many addresses" and "nor do calls that bear its own address".

**Found by.** An outside review.

**Cost.** The address now needs quotes in a shell. Without the `streamid` it works as before, and can be crowded out as before.

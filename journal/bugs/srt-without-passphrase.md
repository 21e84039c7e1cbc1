# Anyone could publish by SRT, without the passphrase

**How it showed.** With plain `mixcast broadcast`, a stranger's video was signed, recorded and played, and the true encoder was refused.

**Cause.** Every socket that libsrt accepted was taken for one that had shown the passphrase. libsrt also accepts the handshake of version
4, and a key response that says "unsecured".

**Fix.** A caller gets the stage only if libsrt has unwrapped its key with our passphrase (`has_shown_passphrase`).

**Test.** `tests/product/srt_test.mjs`, the callers that do not get the stage. It also tries two ways that Debian's libsrt closes by itself.

**Found by.** An outside review.

**Cost.** Encoders with an SRT older than 1.3, of 2018, are refused.

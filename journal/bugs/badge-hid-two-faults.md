# The badge stayed green with an expired certificate, and blamed the encoder for a lost standby

**Found by** the check of the operator's tools.

**How it showed.** When the certificate of `broadcast` expired, `/healthz` was 503, but the badge said "On air" and no webhook came.
A primary that had lost its standby and etcd said "Waiting for video", and its webhook `off_air` said "Check the encoder."

**Cause.** The expiry was added to the health of every role after the one verdict had been made, so the verdict never knew of it.
Without published video, only two kinds of advice could reach the badge, and "No second disk" was not among them. The webhook had a fixed text.

**Fix.** The expiry is a condition like the others, with the webhook's kind `certificate`. One function, `why_off_air`, names the cause for the badge, the health and the webhook.

**Test.** `Judging.AnExpiredCertificate…`, `Judging.APrimaryThatWithholds…` and `Notifier.TheEncoderIsBlamedOnly…`.

# The origin sent the tickets' secrets to any key that answered

**Found by** the review of the known limits.

**How it showed.** A host that read a tracker's path answered first, with a key of its own, and could then sign passes.

**Cause.** A tracker's key was random, and its answer is not signed.

**Fix.** The trackers of `broadcast` take their key from the channel's, and the origin encrypts to that alone for a partner.
A separate `mixcast tracker` is started with public facts only. Whoever is on its path can run the same program with the same facts, so the origin cannot tell the two apart. That needs a credential, which trackers do not have.

**Test.** `Trust.OnlyAPartnersTrackerCanReadTheSecretsThatAreSentToIt`. `Trust.WhoeverReadsATrackersPath…` is still expected to fail.

# A stopped or cut-off standby exported half the event

**How it showed.** It lacked the last 10 s, and its export exited 0.

**Cause.** An archive was whole unless its server had marked it, and a server that is dead or hears nothing marks nothing.

**Fix.** With partners, an export needs the event's stored end, or a vouch that its server renews only while it would hear of newer segments.

**Test.** `Proof.WithPartnersTheEndIsStoredOrVouchedFor`, `Notes.AServerVouchesForItsEndOnlyWhileItWouldHearOfMore`.

**Found by** an independent tester and an outside review.

**Cost.** A pair that is stopped without ending the event needs `--accept-holes`, though it may lack nothing.

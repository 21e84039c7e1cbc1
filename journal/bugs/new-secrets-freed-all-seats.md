# A switchover after a revocation gave away holders' seats

**Found by:** the check of upgrades.

**How it showed:** 4 of 17 holders lost their video to a second viewer that had waited.

**Cause:** The successor's secrets gave each seat another tag, and trackers forgot their seats.

**Fix:** Tags grow from the half of the seed that no revocation changes, so a revoked edge lacks 128 bits of it. Trackers keep their seats unless the issuer changes.

**Test:** `tracker.Trust.TheSecretsThatFollowARevocation…`.

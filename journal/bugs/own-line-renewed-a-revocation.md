# A server's own line renewed a lifted revocation

**Found by:** reading, after a lifted revocation had returned once.

**How it showed:** That run was not kept, so this may not be its cause.

**Cause:** A server writes `revoked-edges`, and saves with its next settings that it knows those lines. After a death in between, the line passed for a new revocation, which outranks the lift.

**Fix:** One line for an edge that the settings revoke is no news.

**Test:** `broadcast.RevocationFile.ALineThatAServerWrote…`.

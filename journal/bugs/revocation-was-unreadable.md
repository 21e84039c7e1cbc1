# A revocation by root could not be read by the service

**Found by** the check of the upgrade and the tickets.

**How it showed.** `sudo mixcast edge-credential --revoke` with umask 077 said "revoked", and the edge served on (4 of 4 runs).

**Cause.** The command created `revoked-edges` under the caller's umask, and the service is another user.

**Fix.** The command sets the file's mode. The names are no secret, and the server replaces the file by renaming, so it need not own it.

**Test.** `Revocations.AServerOfAnotherUserCanReadThemWhateverTheUmask`.

# One ticket was any number of seats

**How it showed.** Five viewers played at once on one ticket without `sub` or `jti`, each with another byte in place of a `_` in its signature.

**Cause.** libsodium 1.0.18 decodes every byte above ASCII as `_`, and such a ticket's seat is its text.

**Fix.** Base64 refuses those bytes.

**Test.** `Jwt.ATicketHasOneSpelling`.

**Found by** an independent tester.

**Cost.** None.

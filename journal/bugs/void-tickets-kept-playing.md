# Void tickets went on getting video at edges

**Found by** the check of the clients.

**How it showed.** After the origin was restarted with another `--ticket-key`, open HTTP streams and HLS folders still got new video a minute later.

**Cause.** Both checked a ticket once, and took new secrets only as new tags for their seats.

**Fix.** Another issuer ends all streams and HLS sessions. New secrets under the same issuer, as after a revocation, end none.

**Test.** `HttpStream.AnotherIssuerEnds…`, `HlsFolders.AnotherIssuerVoids…`.

# A server whose TLS could not work was healthy

**Found by** the review of the code.

**How it showed.** An edge never loaded its renewed certificate. Once the old one had expired every handshake failed, while `/healthz` was 200. An RSA certificate with an ECDSA key passed `check`.

**Cause.** The files were read once, nothing looked at the date, and OpenSSL compares a key only with a certificate of its own kind.

**Fix.** Every HTTPS server looks at its files each second, and keeps the last pair that loads and matches. An expired one fails `check` and the health, and an edge then reports no URL. It does not stop a start, since the mesh needs no certificate.

**Test.** `product.certificate`.

# Refused clients' TLS handshakes counted as the streams' cost

**Found by:** `edge_bench`.

**How it showed:** An overloaded edge admitted a sixth of the streams that it could carry.

**Cause:** All of the web thread's time was divided by the streams' bytes.

**Fix:** OpenSSL reports the time in handshakes, and the price leaves it out. The rate of handshakes already gives way to streams. The gain has not been measured.

**Test:** `relay.Coordinator.TheHandshakesOfThoseWhoAreRefused…`.

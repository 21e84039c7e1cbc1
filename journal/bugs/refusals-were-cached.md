# A stopping edge's 404 was cached for a minute

**Found by:** the check of the audience's servers.

**How it showed:** After an edge's restart, nginx kept a 404 for rewind's head with `max-age=60`.

**Cause:** Every answer of a public server had that header unless it set its own.

**Fix:** Every status but 200 is `no-store` by default, and a site that has closed answers 503.

**Test:** `http.Server.NoCacheMayKeepARefusal`.

# matchday.sh gave up when a server restarted during a request

**Found by** the check of the changes to End.

**How it showed.** It exited with curl's "Empty reply from server", and ran no later match.

**Cause.** `--retry` does not cover a closed connection.

**Fix.** The script repeats such a request up to five times.

**Test.** `product.hints`.

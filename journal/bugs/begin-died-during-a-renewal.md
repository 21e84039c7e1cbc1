# A Begin killed the server during the renewal of its certificate

**Found by** the check of the operator's tools.

**How it showed.** With a new certificate beside the old key, `PUT events/2` got no answer, and `broadcast` exited with 1 (3 of 3 runs).

**Cause.** Each event opens a new web server, and the last good pair belonged to the server.

**Fix.** The pair belongs to the process. An `rtmps` or `whips` input still reads the files anew for each event.

**Test.** `product.certificate`.

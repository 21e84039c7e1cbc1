# A Begin killed the server during the renewal of its certificate

**Found by** the check of the operator's tools.

**How it showed.** With a new certificate beside the old key, `PUT events/2` got no answer, and `broadcast` exited with 1 (3 of 3 runs).

**Cause.** Each event opens a new web server, and the last good pair belonged to the server.

**Fix.** The pair belongs to the process.

**The same in the inputs.** With `whips://` a Begin still ended `broadcast`, since each event has a new `mixcast-ingest`. RTMPS read the files for each connection, and so refused every encoder meanwhile.
Both now use the web server's code. `broadcast` hands its last good pair to each `mixcast-ingest`, in the environment, like the stream key.
The cost: RTMPS shows a renewed certificate up to a second later.

**A certificate that is not valid yet** replaced a valid one. It now waits until its time has come, or the other has expired.

**Test.** `product.certificate`.

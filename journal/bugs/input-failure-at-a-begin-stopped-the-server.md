# An input that failed at a Begin stopped the server

**Found by.** A test of the core's record.

**How it showed.** A packager marked its finished playlist as video on demand. The next Begin stopped both servers of a pair.

**Cause.** Each event starts a new `mixcast-ingest`, and any failure of it was the server's. By reading, so were a port that another program had taken between two events,
a certificate that could not be read just then, an HLS segment that could not be unpacked, a failed restart after a crash, and the death of the test pattern's FFmpeg.

**Fix.** `Intake` has a trouble in place of a failure, and runs the process again each second. The control room says *Input failed*. Only the first start, a file and stdin can still fail.
The `CHECK`s on the input's path were read too. They are about our own key and certificate, or sizes that the callers fix, and no sender can reach them.

**Test.** `product.input_trouble`, with a playlist and with a port.

**Cost.** A Begin answers 200 though the input has failed. The control room and `/healthz` say so.

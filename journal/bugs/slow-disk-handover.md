# A first handover between slow disks costs viewers a few frames

**How it shows.** With syncs of 60 ms, ten viewers skipped 2 to 11 frames in 7 of 9 runs. A second handover lost none, and the recording was whole.

**Cause** (by reading). A first write is many syncs in a row on both servers, and an origin without upload to spare pushes nothing that is over a second old.

**Not mended, and not tried.** To push such a backlog changes how the mesh shares its upload, and it was found too late to test that. To make the files beforehand would only move the limit.

**Test.** `KnownIssue.AHandoverThatWaitsForASlowDisk...`.

**Found by** an independent tester.

# One unreadable sector cost a whole chunk, and was never mended

**How it showed.** Reads of 4 kB failed with EIO. The export left out all 300 segments of that chunk, which the partner had. Nothing was logged. In the newest chunks, the server did not start.

**Cause.** `read_chunk` read all or nothing, and a failed read never counted as damage.

**Fix.** Chunks are read around refused pages, which then are damage like any other: the scrubber logs it and asks the partner. An unreadable end is never cut off as a torn write. A file counts as absent only if the disk says so (`is_there`).

**Not chosen.** A file of which nothing can be read still fails the read. If that counted as damage, a disk's short outage would make a server stop offering segments that only it has.

**Test.** `BadSector.*`.

**Found by** the check of the recording.

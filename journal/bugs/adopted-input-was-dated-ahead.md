# After a crash, input that had come faster than real time fell behind the End

**Found by.** A new test of a large backlog, which pushed its clip at full speed.

**How it showed.** 6 s of video came in a moment, the server crashed, and the event was ended 4 s later. End was 200, and the export exited 0 without the last pictures.

**Cause.** An adoption dates cuts at the pace of their timestamps. Those dates ran into the future, and so past the End.

**Fix.** No cut is dated later than the log's last write.

**Test.** "outlives a crash" in `product.lost_input`.

**Cost.** None.

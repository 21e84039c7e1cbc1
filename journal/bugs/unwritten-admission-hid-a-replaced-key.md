# Video with a replaced key passed if the note of its admission could not be written

**Found by.** A reading of the code, and then a test of the core's record.

**How it showed.** A standby was cut off, the key was replaced, and the standby admitted the old one while `admitted/` had no room. The export had 240 foreign pictures, and exited 0.

**Cause.** A detached thread of `mixcast-ingest` wrote the note, and only logged a failure. The file was the server's only way to learn of the admission.

**Fix.** The note's name also travels in the connection's mark, ahead of the video. The server judges it with or without the file, and stores a doubt beside the archive if the file has not come after 0.5 s.
Refusing the encoder would have been shorter, but a folder with wrong rights on both servers would then cost the show.

**Test.** "is named though the disk refuses the note" in `product.replaced_key`.

**Cost.** If that server also restarts before it reaches etcd, the doubt stays for good, since the key's digest is gone.

# The carrier signed half a segment

**Found by.** A test with ordinary packagers.

**How it showed.** A file was listed before it was written in full. Its first half was signed under its name, and never fetched again.

**Cause.** Carried segments were not looked at.

**Fix.** `Framing` holds back a file that is empty, or ends inside a TS packet, a box or a block of AES. One that stays so for its own duration passes, so that no packager is refused. A cut on such a boundary is not seen, nor one in packed audio.

**Test.** `Carrying.AFileThatIsHalfWritten…` and `…APackagerWhoseFilesAreAllRagged…`.

# Held channels and a flood of handshakes together keep some browsers out

**Still open, and no fix was tried.** 37 of the 38 tests of `make siege` pass. In `channels+dtls` from sixteen addresses, 300 fans behind one address must get in with 330 tries.
277 did, and in a second run 286. With the programs of 346ec54, 181 did. Each attack alone passes.

**Cause.** Not found. The runs had four or five cores of a busy machine, and these fans give up after 300 ms of silence, so it may be only a want of CPU. Run it on a quiet machine first.

**Found by.** `make siege`.

# Two knocks made a viewer behind a NAT pass for open

**How it showed.** In a unit test, two knocks with a tracker's address did. Trackers then sent others to it without an introduction, and those failed. Any neighbor could do the same without forging.

**Cause.** A knock was judged by the id in it, which costs nothing. But what a NAT lets in depends on the address.

**Fix.** The viewer remembers for five to ten minutes where it has sent, and a knock from there proves nothing.

**Test.** `Attack.ForgedKnocksDoNotMakeAGuardedViewerPassForOpen`, which was expected to fail.

**Found by.** An outside review.

**Cost.** A hash for each datagram (not measured). There are only 448 hashes, so a viewer that has met many hosts ignores many true knocks, and learns later that it is open.

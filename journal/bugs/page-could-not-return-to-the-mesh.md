# A page that had given up the mesh was slow to return, or could not

**Found by** the retest of [one budget for the downlink](pages-overfilled-their-own-downlinks.md), which caused it.

**How it showed.** On a narrow line, the page took 11 to 15 s after all edges had failed. If its own site had failed too, it stayed black.

**Cause.** Giving up the mesh aborted the download of the viewer's code. The page turned to the mesh only 3 s after its buffer had run out, and then asked the dead edge's shard first.

**Fix.** It turns to the mesh 1.5 s after the last video, and names no shard of an edge that it does not hear. While it keeps to the stream, it fetches the code in 24 parts, each when it has 0.9 s of buffer.

| One Chromium on 900 kbit/s, one run each | While the code loads | Edges and site fail |
| --- | --- | --- |
| Abort the download (before) | smooth | black |
| Let the download finish (tried first) | 10 s of stutter, and a skip | 1.6 s without a picture |
| Fetch it in parts | smooth, and done after 30 s | as above, once it is done |

Ranges would have needed the file uncompressed, at three times its size.

**Still open.** The site can die before the last part has come. And an organizer's own web host has no parts, since they took its folder over its limit of 1 MB. A page from there still needs that host when the edges fail.

**Test.** `product.page_buffer`.

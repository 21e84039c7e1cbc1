# A page from an organizer's web host never got the mesh's code on a narrow line

**Found by** the check of the clients.

**How it showed.** On a narrow line, a page keeps to the HTTP stream, and fetches the mesh's code in small parts. From an organizer's own host it never did, so it was black whenever that host died with the edges.

**Cause.** The folder for a web host had no parts, to keep it under 1 MB.

**Fix.** It has them. Range requests were rejected, since browsers take those uncompressed, at three times the bytes.

**Cost.** The folder has 1.2 MB compressed in place of 0.7. Its test now holds each form of the code to 1 MB.

**Still open.** The parts take about 30 s. If the site and all edges die sooner, the page has only the origin's HTTP stream, if it knows of it. Code from a host that the link names cannot be trusted.

**Test.** `product.page_buffer` takes the parts from that folder. Its story of a site that dies after 3 s is expected to fail.

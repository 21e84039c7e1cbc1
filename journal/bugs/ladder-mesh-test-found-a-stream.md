# `page_ladder_mesh` found an HTTP stream still open

**Found by** CI.

**How it showed.** Just before the test narrows the downlink, the edge still counted one HTTP stream: in 2 of 10 whole runs, and in none of 20 that stopped at that point.

**Cause.** Not traced. The test waited only for a supplying neighbor, and a page lets its stream go later, or opens it again if the mesh stumbles.

**Fix.** The test waits until the stream is closed. It still narrows only a line that carries nothing but the mesh, and the wait counts toward the stretch that must be unbroken.
It no longer demands that the stream is closed at that very moment.

**Test.** `product.page_ladder_mesh`.

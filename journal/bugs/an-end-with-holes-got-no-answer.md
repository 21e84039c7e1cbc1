# A server that exits at the End did not answer an End with holes

**Found by** a test of the servers' limits, on stdin. It showed again in `product.hls_faults` once an unheard partner had become a hole.

**How it showed.** The request's connection was closed without an answer. With a partner that had just been started, the first verdict had the doubt, the pair settled it 2.5 s later, and the server left before it had looked again.

**Cause.** The server stayed for a verdict, and for the answer to a good one. But an End with holes is answered only after its wait of 14.5 s.

**Fix.** It stays until that wait is over, and goes on trying the export meanwhile. Repeats that come after it has begun to leave do not prolong that.
A primary also gives a partner that was away 1 s after the End to be heard.

**Test.** `product.absent_partner`: "a server that exits at the end answers its End first".

**Cost.** Such a server exits up to 15.5 s later, and only after an End by the API that has holes. Beside an absent partner, an event is closed 1 s later.

# Live viewers paid for idle connections, rewind and distance

**Found by:** the check of the audience's servers, and a review.

**How it showed:** 800 pages that polled `event.json` once reset all 10 streams. With 2,000 waiting requests for slices, an edge refused 18 of 20 live joiners. A stream of 6 Mbit/s fell ever further behind over a round trip of 300 ms. Two stages' caches filled a disk.

**Cause:** A stream was the least recently used connection. Each held request was handled again every 10 ms, and that time counted as the streams' cost. `SO_SNDBUF` also bounds the bytes in flight. Each stage took half of the free space.

**Fix:** A connection that is no stream gives way first. At first that held for any site's, and so a site full of streams could push out a visitor's request; now it holds across sites only while none has over four places. Requests that wait for bandwidth take turns, a thousand a second in all. `TCP_NOTSENT_LOWAT` alone bounds a stream's unsent bytes. A stage takes its share of half the disk.

**Test:** `http.Crowd.IdleConnectionsGiveWayBeforeAStreamIsCutOrAVisitorRefused`, `past.PastSite.ACrowdThatWaitsForBandwidthIsLookedAtOnlySoOften` (399,801 looks before) and `past.PastDiskCache.AStageTakesOnlyItsShareOfHalfTheDisk`. The send buffer has no test here, since that takes a line with delay.
